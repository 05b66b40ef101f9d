# A Writer's backlog could get a false KEY_EXPIRED

Suspected by a model that read the SDK.

**Cause.** A `Writer` set the default `FirstSentTime` when an append was issued. With `max_key_age`, an append that waited for over an hour looked like the retry of an expired key.

**Fix.** The default is the time of the first send.

**Test.** `TestWriterSetsFirstSentTimeAtTheFirstSend`.

**Cost.** None.
