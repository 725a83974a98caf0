package protocol

// SecondIndexEdition lets a repack mark an index as having the fields within messages and more forms of time, and lets gateways share the searches that go by those.
const SecondIndexEdition = Hardening
