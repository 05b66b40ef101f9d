# Resumable import

## Problem

`fairlog append` must resume after a kill with no duplicate and no gap. It must not drop a different input, or a deliberate
second run of the same stdin. A slow pipe must be sent promptly, so append boundaries depend on timing and differ between runs.

## Options

The rejected options were reasoned about, not built, so they have no measurements.

| Option | Why not |
|---|---|
| Keys from a hash of the content | A second `echo ping \| fairlog append` is dropped, and so is the common prefix of two files |
| Keys from fixed boundaries | A line of a slow pipe waits until its batch is full |
| A local checkpoint file | It needs an fsync before each append to know the boundaries in flight, and does not follow the import to another machine |
| Keys `ID/INDEX`, followed with `LookupKey` | `after_key` names a key, not its size. If a new process stores a shorter append at `INDEX`, a delayed successor from the old process still lands, and leaves a gap |
| Resume stdin automatically when its prefix matches | A restarted producer of identical lines loses records |

## Decision

Keys are `import/ID/RUN/INDEX`. A process that resumes follows the stored keys, resends each append so that the server compares
its digest, fences the first missing key and starts the next run. The first append of a run is not pipelined: a result that is
not a duplicate makes the process the run's only writer. The package comment of `internal/importer` has the protocol.

A file's ID is a hash of its path and content, which costs one extra pass. Size and modification time would avoid that pass, but
a file that is downloaded again after a kill would then be appended twice.

Resuming costs two round trips for each stored append. That is small for a file, whose appends have up to 8 MiB, and large for a
pipe that trickled for days.
