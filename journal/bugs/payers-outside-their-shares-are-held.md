# Payers without an established rate are held although the disks are idle

**Open.** A payer above its guaranteed rate is elastic until it has established a rate, and the elastic rate can be far below the capacity.

**Expected to fail.** The tests in `internal/engine/admission/established_rate_test.go` that name this file.
