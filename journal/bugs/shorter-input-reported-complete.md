# An import with a shorter input than it had stored exited with 0

Found by a model that tested the clients: 100 lines, then 200, then the 100 again gave "already complete".

**Cause.** At the end of its input and of a run, the importer did not look for a later run.

**Fix.** It looks up the first key of the next run, and fails with "the input differs" if that is stored.

**Test.** `TestInputThatEndsAtARunBoundaryDiffersFromALongerImport`.

**Cost.** One lookup.
