version: "2"

run:
  build-tags: [tools]

linters:
  enable: [depguard, errorlint, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      # The house of docs/architecture.md. Each rule closes one floor to all but the packages
      # above it, so a package that has not been given a floor can import nothing.
      rules:
        outside:
          files: ["**/internal/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/cli, desc: only the program's main calls it}
            - {pkg: fernhill.example/quarry/internal/sim, desc: it is for tests}
        launchers:
          files: ["**/internal/**", "!$test", "!**/internal/cli/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/node
            - pkg: fernhill.example/quarry/internal/launch
            - pkg: fernhill.example/quarry/internal/bench$
        doors:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/httpapi
            - pkg: fernhill.example/quarry/internal/s3api
            - pkg: fernhill.example/quarry/internal/console
            - pkg: fernhill.example/quarry/internal/bench/ # Its parts.
        membership:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/members
            - pkg: fernhill.example/quarry/internal/policy
        work:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/files
            - pkg: fernhill.example/quarry/internal/repack
            - pkg: fernhill.example/quarry/internal/reclaim
            - pkg: fernhill.example/quarry/internal/repair
            - pkg: fernhill.example/quarry/internal/inspect
        access:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/chunks
            - pkg: fernhill.example/quarry/internal/census
        leases:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect,chunks,census}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/lease
            - pkg: fernhill.example/quarry/internal/keyring
        nodes:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect,chunks,census,lease,keyring}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/meta
            - pkg: fernhill.example/quarry/internal/store
            - pkg: fernhill.example/quarry/internal/placement
        engines:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect,chunks,census,lease,keyring,meta,store,placement}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/catalog
            - pkg: fernhill.example/quarry/internal/roster
            - pkg: fernhill.example/quarry/internal/raftgroup
            - pkg: fernhill.example/quarry/internal/slab
            - pkg: fernhill.example/quarry/internal/codec
        words:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect,chunks,census,lease,keyring,meta,store,placement,catalog,roster,raftgroup,slab,codec}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/entry
            - pkg: fernhill.example/quarry/internal/timeline
            - pkg: fernhill.example/quarry/internal/config
            - pkg: fernhill.example/quarry/internal/metrics
        ground:
          files: ["**/internal/**", "!$test", "!**/internal/{cli,node,launch,bench,bench/wire,httpapi,s3api,console,members,policy,files,repack,reclaim,repair,inspect,chunks,census,lease,keyring,meta,store,placement,catalog,roster,raftgroup,slab,codec,entry,timeline,config,metrics,sim}/*"]
          deny:
            - pkg: fernhill.example/quarry/internal/disk
            - pkg: fernhill.example/quarry/internal/kv
            - pkg: fernhill.example/quarry/internal/rpc
            - pkg: fernhill.example/quarry/internal/patient
            - pkg: fernhill.example/quarry/internal/problem
        admission:
          files: ["**/internal/{flow,task}/*", "!$test"]
          deny:
            - pkg: fernhill.example/quarry/internal/flow
            - {pkg: net/http, desc: admission is the same for every protocol}
        protocol:
          files: ["**/internal/protocol/*", "!$test"]
          deny: [{pkg: fernhill.example/quarry/, desc: it knows messages only by their descriptors}]
        client:
          files: ["**/client/*.go", "**/client/balance/*.go", "!$test"]
          deny: [{pkg: fernhill.example/quarry/internal/, desc: the public client knows only the HTTP contract}]
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt]
