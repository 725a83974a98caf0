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
// writes therefore also pass an adaptive concurrency limit, flow.Shedder. It acts only on a standing queue that came
// with more requests than usual, or that lasts and ends when the rate is halved. It then admits as many as are served
// promptly. A key that has its share of those is refused at once, and the others take turns (flow.Turns), as they do
// in the event loop. Refusals take CPU too, so it always admits nearly the usual rate.
//
// A new connection has shown no key yet, so refusing it might lock the operator out. flow.ConnLimit therefore accepts
// every connection, and makes room by closing an idle one of whoever has the most. docs/limits.md has the numbers.
//
// # When the Shedder acts
//
//   - A queue stands while over 1,024 writes are in progress, in at least 32 requests, and most take over 25 ms and
//     over 2.5 times their usual mean. It also does while that many appends wait unread for over 25 ms. So a client
//     that waits for its answers is never shed if it has up to 32 requests under way. With up to 1,024, its single
//     writes are not, even beside its batches.
//   - A surge is shed after a tenth of a second. That is a queue whose writes arrive a tenth faster than the usual
//     rate, which is the median of the last ten seconds in which nothing queued, or of the last two if that is
//     higher.
//   - Any queue is shed once it has stood for 3 s, or for 10 s while it is being worked off. That includes a load
//     that starts from rest, unless another key has to wait with it: then it counts as a surge. The gateway first
//     halves its rate for a moment. If writes stay as slow, as with slow disks, it sheds nothing. It also tries that
//     when over 1,024 writes have mostly taken over 100 ms for 10 s, however usual that has become, and then ever
//     more seldom.
//   - While it sheds, it keeps as many writes in progress as take 25 ms, or 1.5 times their usual mean. It also
//     refuses while requests wait unread for over 10 ms.
//   - Shedding ends a quarter of a second after the last write was refused or had to wait.
package flow
