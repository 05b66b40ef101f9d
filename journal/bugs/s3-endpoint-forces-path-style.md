# Any endpoint forced path-style requests

**Found by** reading the client's options.

**Symptom.** A server that accepts only virtual-hosted requests could not hold an archive.

**Fix.** The URL's parameter `addressing`. The defaults stay, because most private servers have no wildcard name.

**Tests.** `TestS3AddressingSelectsHostOrPath`.
