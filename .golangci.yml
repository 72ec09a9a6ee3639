version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocyclo
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    gocyclo:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: var-naming
    depguard:
      rules:
        no-misbehavior-in-the-product:
          files: ["!$test", "!**/internal/testkit/**", "!**/cmd/zuvaro-testkit/**"]
          deny:
            - pkg: github.com/zuvaro-exchange-union/zuvaro/internal/testkit
              desc: the zuvaro binary links no test kit code
        public-packages-stand-alone:
          files: ["**/client/*.go", "**/verify/*.go", "**/types/*.go", "**/crypto/*.go", "!$test"]
          deny:
            - pkg: github.com/zuvaro-exchange-union/zuvaro/internal/node/node
              desc: public packages pull in no node code
            - pkg: github.com/zuvaro-exchange-union/zuvaro/internal/storage/store
              desc: public packages pull in no storage code
            - pkg: github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable
              desc: public packages pull in no storage code
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
  timeout: 10m
