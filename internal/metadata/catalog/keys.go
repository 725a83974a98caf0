package catalog

import (
	"encoding/binary"

	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// space is the first byte of a key. Numbers follow it big-endian, so that keys
// sort as their numbers do.
type space byte

// These are all that a shard stores, under the part that owns them, each with its key and its value.
// The queues save the background jobs from scanning all files.
const (
	// The shard as a whole.
	summarySpace space = 'A' //                        → Summary
	outboxQueue  space = 'N' // outboxID               → OutboxMessage
	// nameTable.
	bindingSpace       space = 'n' // name                   → Binding
	previousShardQueue space = 'F' // time, name               previous shards and earlier reads to forget
	// entryTable.
	entrySpace     space = hot.EntrySpace // file                   → Entry
	expiryQueue    space = 'E'            // time, file
	manyNamesSpace space = 'L'            // file                     files whose names count against the budget
	// usageTable.
	usageSpace       space = 'u' // bucket                 → Usage
	fullBucketsSpace space = 'q' //                        → FullBuckets
	// changeFeed.
	changedFileSpace space = 'f' // place                  → file
	takeoverSpace    space = 'o' // place                  → name
	// The names that files have lost (prefixfeed.go).
	departureSpace space = 'i' // number                 → Departure
	// pageTable and layoutEditor.
	pageSpace    space = hot.PageSpace // file, layout, end      → ExtentPage
	editQueue    space = 'G'           // file                   → Edit
	droppedQueue space = 'D'           // file, layout             extents to release
	// partTable.
	partSpace   space = 'p' // file, number           → Part
	uploadQueue space = 'O' // file                   → number of the next part to forget
	// transactionTable.
	transactionSpace space = 't' // transaction            → Transaction
	// ruleTable.
	ruleSetSpace    space = 'B' //                        → RuleSet
	transitionQueue space = 'C' // time, file
	prefixQueue     space = 'W' // bucket/prefix          → the last name checked under a changed rule
	recheckQueue    space = 'Q' // revision, file
	// The changes of rules that some file has yet to follow (rulechanges.go).
	lifetimeChangeSpace space = 'X' // pass, length, prefix, number → LifetimeChange
	// repackScheduler.
	repackQueue space = 'R' // due, file              → round
	codeQueue   space = 'Y' // code, file               cold files that wait for more stores
	// leaseTable.
	leaseSpace space = 'l' // holder                 → Lease
	// holdTable.
	holdSpace        space = 'h' // slab                   → Hold
	deadQueue        space = 'H' // slab                     holds without a live byte
	usageSampleQueue space = 'M' // time, slab               mostly dead slabs to look at again
	sparseQueue      space = 'P' // slab                   → offset of the next back-reference to move
	// backRefTable.
	backRefSpace space = 'k' // slab, offset           → BackRef
	vacatedQueue space = 'V' // slab                   → offset of the next back-reference to forget
	// slabTable.
	slabSpace     space = 's' // slab                   → Slab
	cordonedSpace space = 'w' //                        → CordonedStores
	skippedSpace  space = 'j' // last id, first id        ids that a new timeline has skipped
	slabQueue     space = 'S' // slab                     slabs that are not simply sealed
	suspectQueue  space = 'U' // slab
	keepingQueue  space = 'K' // slab                     slabs with kept copies
	// inventoryIndex.
	placeSpace           space = 'c' // store, bin, slab
	inventoryDigestSpace space = 'T' // store                  → InventoryDigest
	// Names that have lately lost their file (late.go).
	tombstoneSpace space = 'y' // period, name           → Arrivals of its writes
	// receiptLog.
	endingSpace  space = 'g' // period, origin         → Ending
	receiptSpace space = 'z' // period, log index      → a page of Receipts; a long one has a key for each section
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

// FirstReceiptKey is where the receipts begin, behind all other keys. They come in bulk, with a snapshot or
// before protocol.SideFiles, and never change, so a store does well to keep them in files of their own.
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
