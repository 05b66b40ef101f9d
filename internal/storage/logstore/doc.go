// Package logstore maps the offsets of logs to the stored appends in the WAL, tracks which WAL
// segments are live, and compacts old appends into data files that are clustered by log.
//
// New index entries are held in memory until Flush writes them as a table: an immutable index file
// with one section for each log. Tables are ordered oldest first. The append at an offset is in the
// first table whose section ends above that offset, so compaction replaces a prefix of a table by
// inserting its output before it. Sections are keyed by incarnation, a number that is not reused
// when a dropped log is filled again.
//
// Format version 1. docs/formats/offset-index.md specifies each field.
//
//	index file  "FLIX", version, sections (blocks, then fences), directory, zero padding
//	data file   "FLDA", version, stored appends (package record), zero padding
//	patch file  "FLPA", version, one stored append, which replaces a damaged copy
//	manifest    "FLLM", version, counters, logs, tables, CRC-32C
//
// The manifest holds the CRC-32C of each directory. Each fence holds its own CRC-32C and that of its
// block. Stored appends carry their own checksums. A file is synced before any manifest lists it, so
// every mismatch is damage, never a torn write.
//
// A Store is deterministic, and its methods must be called on the event loop.
package logstore
