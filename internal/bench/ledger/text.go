// Package ledger makes the records of benchmark logs and checks what comes
// back. A record names its sequence number and follows from that and its log's
// seed, so every byte can be verified and none has to be remembered.
package ledger

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
)

// Size is the length of each record in bytes, or Mixed, or Long.
type Size int

const (
	// Mixed draws lengths from 200 B to 8 KiB with a mean of 1 KiB.
	Mixed Size = 0
	// Long draws lengths evenly from 4 KiB to 16 KiB.
	Long Size = -1
	// MinSize leaves room for enough text to tell two logs' records apart.
	MinSize Size = 100
	// MaxSize bounds a verifier's buffer.
	MaxSize Size = 1 << 20

	sequenceDigits                = 8
	mixedMin, mixedMean, mixedMax = 200, 1 << 10, 8 << 10
	longMin, longMax              = 4 << 10, 16 << 10
)

// Mean returns the mean length of a record.
func (s Size) Mean() int64 {
	switch s {
	case Mixed:
		return mixedMean
	case Long:
		return (longMin + longMax) / 2
	}
	return int64(s)
}

func (s Size) draw(random uint64) int {
	switch s {
	case Mixed:
		uniform := float64(random>>11+1) / (1 << 53)
		return min(mixedMin+int(-math.Log(uniform)*(mixedMean-mixedMin)), mixedMax)
	case Long:
		return longMin + int(random%(longMax-longMin+1))
	}
	return int(s)
}

// The vocabulary gives text that compresses about as a service's log does.
var (
	levels   = [...]string{" INFO ", " INFO ", " INFO ", " INFO ", " INFO ", " DEBUG ", " WARN ", " ERROR "}
	services = [...]string{"checkout", "search", "billing", "inventory", "sessions", "mailer", "thumbnails", "edge"}
	events   = [...]string{
		` msg="request served" method=GET path=/api/v2/orders/`,
		` msg="request served" method=POST path=/api/v2/carts/`,
		` msg="cache miss, loading from origin" key=product:`,
		` msg="query finished" table=accounts rows=`,
		` msg="upstream timed out, will retry" upstream=payments port=`,
		` msg="token refreshed" scope=read,write user=`,
		` msg="job taken from queue" queue=default depth=`,
		` msg="connection closed by peer" protocol=h2 bytes_sent=`,
	}
)

// Record appends to out the record with the given sequence number: that number
// in hexadecimal, then lines of log text.
func (l *Ledger) Record(out []byte, sequence uint32) []byte {
	if l.shipped != nil {
		return l.shipped(out, sequence)
	}
	var random rand.PCG
	random.Seed(mix(l.seed), mix(l.seed+uint64(sequence)))
	end := len(out) + l.size.draw(random.Uint64())
	out = appendHex(out, uint64(sequence), sequenceDigits)
	micros := 1_700_000_000_000_000 + uint64(sequence)*10_000
	for len(out) < end {
		choice := random.Uint64()
		micros += choice >> 56
		out = strconv.AppendUint(append(out, " time="...), micros, 10)
		out = append(out, levels[choice&7]...)
		out = appendHex(append(out, "trace="...), random.Uint64(), 16)
		out = append(append(out, " service="...), services[choice>>3&7]...)
		out = strconv.AppendUint(append(out, events[choice>>6&7]...), choice>>9&0xffff, 10)
		out = strconv.AppendUint(append(out, " took_ms="...), choice>>25&0x1ff, 10)
		out = append(out, '\n')
	}
	out[end-1] = '\n'
	return out[:end]
}

func appendHex(out []byte, value uint64, digits int) []byte {
	var text [16]byte
	binary.BigEndian.PutUint64(text[:], hexOf(value>>32))
	binary.BigEndian.PutUint64(text[8:], hexOf(value&math.MaxUint32))
	return append(out, text[len(text)-digits:]...)
}

// hexOf spreads 32 bits over eight digits at once. Six more carry out of those from ten on, which are letters.
func hexOf(x uint64) uint64 {
	const ones = 0x0101010101010101
	x = (x | x<<16) & 0x0000ffff0000ffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x | x<<4) & (15 * ones)
	return x + '0'*ones + (x+6*ones)>>4&ones*('a'-'0'-10)
}

// mix is a bijection that spreads each bit of its input over all of its output.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
