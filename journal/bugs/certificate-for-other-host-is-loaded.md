# A renewed certificate for another host replaced a good one

**Found by** a model that tested the clients.

**Symptom.** The node kept leading over its open peer connections, but no new client could reach its groups.

**Cause.** A reload verified the chain without a host.

**Fix.** A reload is refused while the new certificate lacks a registered address of the node that the old one covers. It succeeds once `node update` has changed that address.
An address that the old one lacks too, such as that of a proxy, is not required.

**Test.** `TestReloadKeepsACertificateWhoseRenewalLacksAnAddressInUse`.
