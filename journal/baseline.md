# Baseline

The tag `baseline` is commit `cd60609714397acd8808097b12987a9ad829b065`. It is the first commit that
passes `make lint`, `make test` and `make demo` with all four roles, and later versions are measured
against it. It already has segment files, bit-packed blocks and the radix sorter, so it is not a
naive starting point: those gains are in their own entries.
