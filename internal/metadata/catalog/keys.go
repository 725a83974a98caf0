package catalog

import "encoding/binary"

// space is the first byte of a key. Numbers follow it big-endian, so that keys
// sort as their numbers do.
type space byte

const (
	summarySpace         space = 'A' //                        → Summary
	bindingSpace         space = 'n' // name                   → Binding
	entrySpace           space = 'e' // file                   → Entry
	pageSpace            space = 'x' // file, layout, end      → ExtentPage
	receiptSpace         space = 'z' // period, log index      → a page of Receipts; a long one has a key for each section
	transactionSpace     space = 't' // transaction            → Transaction
	leaseSpace           space = 'l' // holder                 → Lease
	holdSpace            space = 'h' // slab                   → Hold
	backRefSpace         space = 'k' // slab, offset           → BackRef
	slabSpace            space = 's' // slab                   → Slab
	placeSpace           space = 'c' // store, bin, slab
	inventoryDigestSpace space = 'T' // store                  → InventoryDigest
	partSpace            space = 'p' // file, number           → Part
	cordonedSpace        space = 'w' //                        → CordonedStores
	ruleSetSpace         space = 'B' //                        → Rulebook

	// The queues, which spare every background job a scan of all files.
	repackQueue        space = 'R' // due, file              → round
	expiryQueue        space = 'E' // time, file
	droppedQueue       space = 'D' // file, layout             extents to let go of
	editQueue          space = 'G' // file                   → Edit
	uploadQueue        space = 'O' // file                   → number of the next part to forget
	previousShardQueue space = 'F' // time, name               formers to forget
	deadQueue          space = 'H' // slab                     holds without a live byte
	sparseQueue        space = 'P' // slab                   → offset of the next tenant to move
	usageSampleQueue   space = 'M' // time, slab               mostly dead slabs to look at again
	vacatedQueue       space = 'V' // slab                   → offset of the next tenant to forget
	slabQueue          space = 'S' // slab                     slabs that are not simply sealed
	codeQueue          space = 'Y' // code, file               cold files that wait for more stores
	suspectQueue       space = 'U' // slab
	outboxQueue        space = 'N' // notice                 → OutboxMessage

	// The queues of the buckets' rules.
	transitionQueue space = 'C' // time, file
	prefixQueue     space = 'W' // bucket/prefix   → the last name reconsidered under a changed rule
	recheckQueue    space = 'Q' // revision, file
)

func (s space) key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), byte(s))
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func (s space) appendKey(to []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(to, byte(s)), number)
}

// end is the first key after the whole space.
func (s space) end() []byte { return []byte{byte(s) + 1} }

// number returns the i'th number of a key.
func number(key []byte, i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }

// FirstReceiptKey is where the receipts begin, behind all other keys. They are most of what
// a shard writes, and never change, so a store does well to keep them in files of their own.
func FirstReceiptKey() []byte { return receiptSpace.key() }

func bindingKey(name string) []byte { return appendBindingKey(make([]byte, 0, 1+len(name)), name) }

func appendBindingKey(to []byte, name string) []byte {
	return append(append(to, byte(bindingSpace)), name...)
}

func inventoryDigestKey(store string) []byte { return append(inventoryDigestSpace.key(), store...) }

// placeKey has the name's length first, so that no store's keys lie among another's.
func placeKey(store string, bin int, slab uint64) []byte {
	key := append(binary.AppendUvarint(placeSpace.key(), uint64(len(store))), store...)
	return binary.BigEndian.AppendUint64(append(key, byte(bin)), slab)
}

// pageKey sorts by the page's end, so that one seek finds the first page that
// reaches past an offset.
func pageKey(file, layout uint64, end int64) []byte {
	return pageSpace.key(file, layout, uint64(end))
}
