# A new Python or TypeScript writer stored one append in a recreated tenant, and then failed

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** A client had used a tenant that was then deleted and created again. A new writer stored its first append, and the second got `TENANT_NOT_FOUND`.

**Cause.** A pipelined append took its predecessor's tenant ID only if it had none. It kept the deleted tenant's when the first append dropped that.

**Fix.** An append whose caller has given no ID takes its predecessor's in every chain. That ID changes only after every send of the predecessor was refused, so no earlier send of its successors can be stored.

**Test.** `test_new_writer_follows_a_reused_name`, and "a new writer follows a reused name".

**Cost.** None.
