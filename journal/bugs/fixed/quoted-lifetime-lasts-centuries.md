# A lifetime in quotes made a token that lasted for centuries

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the clients.
- **Showed:** `Signer.mint({ttl_seconds: "2"})` in TypeScript gave a token until 2540, which servers took.
- **Cause:** The sum joined two strings, and the JWT library reads a quoted number.
- **Fix:** The signer refuses a lifetime that is not a number. Servers refuse a token whose times are text, which also ends those that were minted so.
- **Test:** `TestForgeriesAreRefused`, and "servers take minted tokens" in the TypeScript client.
