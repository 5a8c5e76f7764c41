# A squash dropped messages in silence

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** Of 40 messages of 2 KB, the last 8 were missing. One of 70 KB landed as an empty message.
- **Cause:** Each that would pass 64 KiB was skipped.
- **Fix:** They are kept up to 3 MiB. Beyond that the landing is refused, and asks for a message.
- **Test:** `TestLandings/long_messages`.
