# A missing TLS file ended a node with exit status 1

**Found by** a model tester of the runbooks, on a real process.

**Symptom.** An invalid setting is documented to give status 2 and the name of its key. An unreadable `api.tls_certificate_file` gave neither.

**Cause.** The file was first read after the configuration had been accepted.

**Fix.** `zuvaro node` reads the certificate and its key with the configuration.

**Cost.** None.

**Test.** `TestUnreadableCertificateIsARefusedSetting`.
