# Encoded bodies

An append with `Content-Encoding: gzip` got 200, and left gzip bytes in the middle of a text log. Appends and batches are now decoded
as a stream of unknown length, so the limits that already existed count the plain bytes, and a repeat may come in another encoding.
`PATCH` gets 415 instead. It has no limit below 2 TiB, so a small request could have cost a huge write.

**Memory.** A zstd decoder keeps a window of up to 8 MiB for as long as its sender likes. Sizing the claim by the first frame's header was
rejected, because a later frame may ask for more. Each decoder is charged the worst case against its key's share of 256 MiB. That is
only 17 decoders for one key, so the first 64 KiB of a body are read before it gets one, and it is given back before the commit. With 400 stalled
uploads that had each filled their window, the gateway peaked at 661 MiB, and another key's encoded append succeeded (`TestHundredsOfStalledDecodersLeaveRoomForOthers`).

**A request that breaks off between two zstd frames** must not look like a whole body. The decoder can take `io.ErrUnexpectedEOF` for the end of its input
there, so it is handed another error.

**The stored encoding** is checked by the shard, in the commit of the append. A look beforehand would race with a put.

**Types** travel beside the label, not in it. A label brings a tier with it, so a native put with a type would have made a cold file hot. The native API
shares its origin with the console, so every read is sandboxed by its headers. Refusing dangerous types instead would have needed a list that is never complete.
