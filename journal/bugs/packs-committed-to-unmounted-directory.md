# Uploads to an unmounted directory counted as archived

**Found by** a model that tested the archive.

**Symptom.** With a `file://` volume unmounted for 3 s, the lag stayed 0, and a restore lacked records and a tenant.

**Cause.** `Put` created its directories under the bare mount point. Only a segment was followed by a check of the marker.

**Fix.** `archive.Open` wraps its bucket in `objectstore.RequireMarker`. A directory opens one `os.Root` for each operation and looks for the marker in it, so an unmount cannot fall between the check and the effect. Other buckets read the marker after each write, deletion, empty listing and missing object.

**Tests.** `TestEveryOperationFailsInABucketWithoutTheArchive`.

**Cost.** On S3, one more GET for each pack, catalog, deletion and empty result. A symbolic link that leaves the archive's directory is no longer followed.

**Rejected.** More checks after each operation on a directory: a remount passes them.
