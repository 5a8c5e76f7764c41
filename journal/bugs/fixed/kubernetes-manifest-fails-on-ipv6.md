# The manifest for Kubernetes could not start on IPv6

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools, by reading.
- **Showed:** The advertised addresses were `$(POD_IP):7401` and `$(POD_IP):7402`, which do not parse for an IPv6 pod. No real cluster was tried.
- **Cause:** They lacked brackets, which a URL may not have around an IPv4 address.
- **Fix:** The manifest has the brackets, and `--advertise` drops them from an IPv4 address.
- **Test:** `TestKubernetesManifestFitsBothKindsOfAddress` in `cmd/kedge`.
- **Cost:** The new manifest needs this build.
