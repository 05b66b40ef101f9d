# A retention trim on slow disks committed after a hold

**Found by** a model that tested the operator's tools. The trim was proposed before the hold, and committed after it had returned.

It has the cause, the fix and the tests of [the trim that waits for an election](trim-overtakes-hold.md).
