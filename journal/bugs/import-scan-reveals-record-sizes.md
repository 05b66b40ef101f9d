# The documentation omitted that an import's search reveals sizes

**Found by** a model that tested the [node's search for an import](printed-import-id-is-refused.md). A token with the scope `append` padded the log after another writer's record,
and computed its size from `next_offset`, within 13 bytes in 3 of 3 cases. No content is revealed.

**Cause.** A page ends at a byte limit, from an offset that the caller chooses.

**Change.** Only the documentation: docs/security.md and the changelog name the sizes. The search still reveals them, and no test covers that.

Since [the node ends the search](append-token-reads-commit-times.md), a page that reaches beyond the log's first 10 s does not show its end in `next_offset`. The offset of its last record still does.

**Considered, not built.** The search already ignores `max_bytes`. A random page size only adds noise that repeated searches average out.
Hiding the page's end needs an opaque cursor, or a request whose work is not bounded by a page.
