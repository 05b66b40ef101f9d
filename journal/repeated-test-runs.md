# Repeated test runs

CI had refused three changes, each for a different intermittent test. [replaced-tests.md](replaced-tests.md#rare-failures-in-repeated-runs) lists the tests that repeated runs then showed to be wrong.
