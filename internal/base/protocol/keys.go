package protocol

// LimitedKeys lets a key have a prefix, an expiry, or the right to create.
const LimitedKeys = Trash
