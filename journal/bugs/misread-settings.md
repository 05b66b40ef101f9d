# Settings were misread without an error

Found by a model that used the product as a new user, and then by reading each decoder.

| Input | Was read as | Cause | Fix |
|---|---|---|---|
| `groups: 2.9`, `point_capacity: 62.5`, in specs and workloads | 2, 62 | The YAML library converts a float to an integer field | `decimal.DecodeYAML` refuses a conversion that changes the value |
| `1,5GB` in a workload; `62.5` or `100Mb` in a flag | 15 GB, 62, 100 MB | Four calls of a lenient parser, with different guards | One exact parser, `bytesize`, which the spec uses too |
| `--join "a:1, b:1"`, `--hosts "a, b"`, a list on several lines | The host `" b"`; only the first line | The flag library reads one CSV row | `splitList`, for every list flag and variable |
| `--tenant a --tenant b` | `b` | The flag library keeps the last value | `singleValue`, for every other flag |
| `data_dir` beside `data-dir` | `data-dir` | Both spellings name one flag | Refused |
| `FAIRLOG_DATA_DIR=/data` from a CRLF file | Another, empty directory | The CR was kept | Surrounding white space is removed |
| `--grpc-address HOST:` | A random port | The net package reads it as 0 | Refused |
| `FAIRLOG_NODE_ID` for `init` | Missing | Only `serve` read variables | `init` shares `applyVariables` |

**Choices.** A flag that repeats the same value is accepted, because nothing is lost. `serve` keeps the last value, as it lets a flag override a variable or a file. Refusing it there was tried: it broke the local cluster's `--node-argument`, and four reproduction scripts that append `--memory-limit` to a default, as a wrapper would.
An unknown `FAIRLOG_` variable cannot be refused, because Kubernetes sets some for a service named `fairlog`.

**Other spellings.** Of 53 variants of a spec and a node's file, as editors and people save them, 42 gave the original's result and 11 were refused. None was misread.

**Tests.** `TestParseNamesTheInvalidValue`, `TestFlagWithTwoValuesIsRefused`, `TestListsLoseTheirSpacesOrAreRefused`, `TestInitReadsVariablesAndRefusesFractions`, `TestSizesAndRatesAreExactOrRefused`, `FuzzParseMatchesFloatingPointReference`.

**Review by another model.** Ten command lines with fractions, decimal commas, bit units, missing units, a repeated flag and spaces in a list were read correctly or refused. Not tried: files, variables and cgroups.
