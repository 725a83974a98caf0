package catalog

import (
	"iter"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// recordSchemas has the spaces whose values are messages. It is made at its first use,
// as this package's descriptors do not exist yet while its variables are initialized.
var recordSchemas = sync.OnceValue(func() map[space]*protocol.Schema {
	return map[space]*protocol.Schema{
		summarySpace:         protocol.SchemaOf(&Summary{}),
		bindingSpace:         protocol.SchemaOf(&Binding{}),
		entrySpace:           protocol.SchemaOf(&entry.Entry{}),
		usageSpace:           protocol.SchemaOf(&Usage{}),
		fullBucketsSpace:     protocol.SchemaOf(&FullBuckets{}),
		departureSpace:       protocol.SchemaOf(&Departure{}),
		pageSpace:            protocol.SchemaOf(&ExtentPage{}),
		transactionSpace:     protocol.SchemaOf(&Transaction{}),
		leaseSpace:           protocol.SchemaOf(&Lease{}),
		holdSpace:            protocol.SchemaOf(&Hold{}),
		backRefSpace:         protocol.SchemaOf(&BackRef{}),
		slabSpace:            protocol.SchemaOf(&Slab{}),
		inventoryDigestSpace: protocol.SchemaOf(&InventoryDigest{}),
		partSpace:            protocol.SchemaOf(&Part{}),
		cordonedSpace:        protocol.SchemaOf(&CordonedStores{}),
		ruleSetSpace:         protocol.SchemaOf(&entry.RuleSet{}),
		lifetimeChangeSpace:  protocol.SchemaOf(&entry.LifetimeChange{}),
		endingSpace:          protocol.SchemaOf(&Ending{}),
		tombstoneSpace:       protocol.SchemaOf(&entry.Arrivals{}),
		editQueue:            protocol.SchemaOf(&Edit{}),
		outboxQueue:          protocol.SchemaOf(&OutboxMessage{}),
	}
})

// CheckRecord says what this program does not understand in a record that another replica has stored.
func CheckRecord(key, value []byte) error {
	if len(key) > 0 && recordSchemas()[space(key[0])] != nil {
		return recordSchemas()[space(key[0])].Check(value)
	}
	return nil
}

// RecordsIn yields what a stored record stands for in a form that is the same on all replicas. Those put their receipts on different pages.
func RecordsIn(key, value []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if len(key) == 0 || space(key[0]) != receiptSpace {
			yield(key, value)
			return
		}
		for receiptKey, record := range receiptsIn(value) {
			if !yield(append(receiptSpace.key(number(key, 0)), receiptKey...), record) {
				return
			}
		}
	}
}

// MessagesIn returns the encoded messages in one of this replica's own records, and the name of their type.
func MessagesIn(key, value []byte) (kind protoreflect.FullName, messages [][]byte) {
	if schema := recordSchemas()[space(key[0])]; schema != nil {
		return schema.Name(), [][]byte{value}
	} else if space(key[0]) != receiptSpace {
		return "", nil
	}
	for _, record := range receiptsIn(value) {
		messages = append(messages, record)
	}
	return proto.MessageName(&Receipt{}), messages
}
