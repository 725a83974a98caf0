package protocol

// Quotas has shards count what each bucket has, and refuse to add to one that is full.
const Quotas = Trash
