# Zero-padded numbers were octal

**Found by** a model that tested the CLI.

**Symptom.** `--weight 010` set 8, and `groups: 016` in a cluster spec made 14 groups. Offsets, epochs, fence tokens and positional IDs were already decimal.

**Cause.** The flag and YAML libraries take a leading zero as the prefix of an octal number.

**Fix.** Package `decimal` removes the padding for every integer flag of `fairlog`, and so for a node's variables and configuration file, and for the numbers of cluster specs and workloads.

**Cost.** A node that was created with `--node-id 010` is node 8. It refuses to start until it gets that ID, which the error names.

**Tests.** `TestZeroPaddedNumbersAreDecimal` and `TestZeroPaddedYAMLIntegersAreDecimal`.
