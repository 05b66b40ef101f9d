# A diverged replica was accepted after 256 elections

**Found by** a model that tested replication.

**Symptom.** A replica with a lost history returned after 270 leader transfers, took a snapshot on top of its own records, and served a mixture of both histories.

**Cause.** A replica remembered 256 terms, and an unknown term counted as agreement.

**Fix.** Histories fork only where terms are skipped. The term history keeps the term before each skip, and marks forgotten ranges with term 0, which format version 2 reads as unknown.
A term in such a range is a contradiction if it is above the next known term, or a skip below it.
The second rule alone would also stop a replica that merely lagged through an honest confirmation and 256 elections.

**Tests.** `TestDivergenceIsDetectedAfterItsTermsAreForgotten`, `TestTermHistoryStaysBoundedAndAcceptsEveryTrueTerm`.

**Cost.** A replica that has missed over 64 skips, or one that a program of format version 2 has forgotten, counts as diverged and must be refilled.
