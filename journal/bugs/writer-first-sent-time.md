# A Writer's backlog could get a false KEY_EXPIRED

Suspected by a model that read the SDK.

**Cause.** A `Writer` set the default `FirstSentTime` when an append was issued. With `max_key_age`, an append that waited for over an hour looked like the retry of an expired key.

**Fix.** The default is the time of the first send. The Python and TypeScript SDKs repeated the bug, and got the same fix.

**Test.** `TestWriterSetsFirstSentTimeAtTheFirstSend`, `test_writer_sets_first_sent_time_at_the_first_send`, and "a writer sets firstSentTime at the first send".

**Cost.** None.
