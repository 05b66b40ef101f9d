# Redirected requests saturated the processors

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** Eight connections pipelined `GET //healthz`, and took 1.8 of 2 cores.

**Cause.** Only handlers charged. `http.ServeMux` answers an unclean path and a missing final slash itself, and `http.Server` answers `OPTIONS *`.

**Fix.** `refuseUncleanPaths` charges and refuses such a path before the mux. Every other request matches a pattern.

**Cost.** One `path.Clean` for each request, without an allocation.

**Test.** `TestEachHTTPRequestIsChargedBySizeAndIsNotRepeated` derives six targets from each route, so a new route that the mux would redirect fails it.
