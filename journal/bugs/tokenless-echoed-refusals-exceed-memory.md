# Refusals that repeat a header exceeded the memory limit

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** Twelve connections without a token, of 171 KB each, took a node of 512 MiB past 1.5 GiB in 7 s.

**Cause.** grpc-go quotes an invalid `content-type`, `:method`, `grpc-timeout`, binary value, path or encoding in its refusal, and each response repeats the content subtype. HPACK repeats 3,900 bytes in one. Those refusals precede admission.

**Fix.** `directgrpc` validates each header before grpc-go gets it, and refuses with a fixed text through its own bounded output. The peak in the same case is 130 MiB. See [the design](../charged-input.md).

**Cost.** The node repeats grpc-go's checks for a call that is not direct, and looks its token up twice. A header list above the limit gets a status instead of `RST_STREAM`.

**Test.** `TestEachHeaderFaultIsChargedBySizeAndIsNotRepeated`.
