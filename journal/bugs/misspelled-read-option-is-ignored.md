# The TypeScript SDK ignored unknown options

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** With `backwards` for `backward`, the README's transfer read the oldest balance with the current version, and stored a wrong one. A misspelled `tls` sent the token in plaintext.

**Cause.** Only `append` checked the names of its options.

**Fix.** src/options.ts lists the options of every call and of both constructors, and the compiler checks each list against its interface. An unknown name, a flag or callback of another type, and a promise or `Map` in place of the options are a `TypeError`. Calls that read their options later copy them first.

**Test.** "every call refuses options that it does not know". It fails for a new method that it lacks.

**Cost.** A program that passes one object to calls with different options must split it.
