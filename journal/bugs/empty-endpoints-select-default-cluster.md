# An empty --endpoints selected the default cluster

**Found by** a model that tested the CLI.

**Symptom.** `--endpoints "$UNSET"` ran the command on the cluster of the environment, or on the latest `fairlog dev`. So did an empty `--cluster-file`.

**Cause.** An empty flag was treated as an absent one.

**Fix.** It is a usage error, unless the other flag names a cluster. An empty environment variable still counts as unset.

**Cost.** A script must omit the flag to select the default.

**Test.** `TestInvalidCommandLinesExitWithUsageCode`.
