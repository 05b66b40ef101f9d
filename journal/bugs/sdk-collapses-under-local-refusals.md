# The Go SDK stored almost nothing while it refused a flood

Found by a model that ran `peak.yaml` with `--traces` on a machine that stores 870,000 of its 1,000,000 appends a second. After 9 s the rate fell to 10,000/s, with idle nodes, and also without admission.

**Cause.** Appends pass through a stream's inbox, which the stream's sender and the sweeps drain. An append that its full window refused thus had its callback run by those, and not by its caller.
It had released its part of the buffer before, so nothing slowed the caller. With a callback that takes a mutex, as to log the failure, sweeps piled up without limit, and the streams' goroutines waited among them.
Results then lay unread for seconds, and the appends behind them expired.

**Fix.** From a tenant's first such refusal until its backlog ends, its appends bypass the inbox. Their callers run those callbacks, as the documentation of `AppendAsync` says.

Three nodes share two cores, and the generator has two more. `peak.yaml --scale 0.2` offers about three times what they store. One run each, unless two are listed:

| Stored a second | Before | After |
|---|---|---|
| With `--traces`, which writes a row for each failure | 8,826, 5,163 | 58,024 |
| Without | 53,237 | 66,601 |

**Cost.** Each append of such a tenant takes the client's mutex.

**Wrong guess.** That the host's slow page faults caused it. They were a fifth of the generator's profile, but came from the calls that piled up.

**Rejected.** One sweep at a time. A callback that waits for space in the buffer could then stop the expiry that frees it.

**Test.** `TestCallerRunsTheCallbacksOfLastingLocalRefusals`.
