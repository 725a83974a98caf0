version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool
      # The catalog's Decoder reuses the chunks of a Change.
      - pool=fernhill.example/quarry/internal/metadata/catalog.Change
