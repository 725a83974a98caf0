// Package flow is admission control, back-pressure and rate limiting. A Limit bounds one resource, such as
// memory or a shard's time, and shares it fairly between keys. A Shedder adds load shedding to
// that, and a ConnLimit bounds the connections that no admitted request is using. A Rate paces
// background work. None of them knows a protocol, and they block only through package task.
//
// # At a gateway
//
// Every limit on memory or on work in progress is a flow.Limit: a weighted semaphore with a bounded queue for each
// access key. It cannot take back what a key already holds, so it always leaves room for the next: a key may hold at
// most four times what is still free. A request's body is charged as its bytes arrive, not as announced. If all
// holders are waiting for more, the largest may go on, so they cannot deadlock. The queues behind these limits, and
// the other nodes, know nothing of keys.
//
// Those limits are sized for bursts and pauses, so under a lasting overload they would hold a long queue. Small
// writes therefore also pass an adaptive concurrency limit, flow.Shedder, which is in force only during an overload.
// It refuses a key that asks for more than its fair share, and has it. The others go on, or take turns (flow.Turns),
// as they do in the event loop.
//
// A new connection has shown no key yet, so refusing it might lock the operator out. flow.ConnLimit therefore accepts
// every connection, and makes room by closing an idle one of whoever has the most. docs/limits.md has the numbers.
//
// # When the Shedder acts
//
// It never acts on fewer than 1,024 writes, or 32 requests. So a client that waits for its answers is never shed if it has up
// to 32 requests under way. With up to 1,024, its single writes are not, even beside its batches. journal/overload.md has the reasons.
//
//   - A surge is shed after a tenth of a second (surge.go). Most writes then take over 2.5 times their usual latency, or wait
//     unread, and more have come than the usual rate explains. A load that starts from rest is none, unless another key waits with it.
//   - Any other queue is found by a probe (crowd.go), which halves the rate for a moment. If as many are served all the
//     same, and the queue comes back for a second, it is shed. The backlog of a pause may take 10 s while it is being worked off.
//   - The limit begins as the writes that take 1.5 times their usual latency. Each second a probe raises it by a quarter, and it
//     stays there if that serves more. Whatever the limit, nine tenths of what the cluster has served get through (assured.go).
//   - Shedding ends a quarter of a second after the last write was refused or had to wait. If under a quarter are refused,
//     the gateway also tries every four seconds to do without the limit.
package flow
