version: v2
modules:
  - path: api
  - path: .
    excludes:
      - api
      - clients
      - examples
