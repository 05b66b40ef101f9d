# A move's last round scanned an idle tenant's old keys

**Found by** a model that read the code of keys and moves.

**Symptom.** A payment arrived just before the seal of an idle tenant with 1.2 million keys, which was then down for 6 s instead of 0.09 s.

**Cause.** A round requested the keys from the last copied commit time on, inclusively. That selected the whole run with that key, and each page of the scan took a commit.

**Fix.** A move requests only later keys. A round without new appends already relied on the target having all keys of that time.

**Test.** `TestLastRoundScansNoCopiedKeysOfAnIdleTenant`.
