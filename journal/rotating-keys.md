# Rotating the keys of cluster.json

`quarry init` told the operator to give clients a file with the admin token in it. Changing that token meant editing each gateway's identity,
and it ended every other key, because [their secrets were derived from it](keys.md).

## What secrets derive from

They now derive from a key seed, which only the gateways and the authority have. Keeping the first admin token as the seed would have
left every key's secret to whoever once had that token.

A rotated key of cluster.json is then like any other: a random id in the roster, and a secret derived from it. Storing the hash of a token that
the operator chooses was considered. It does not work for S3, whose signatures need the secret itself.

## Two steps

With one step, a lost answer leaves the operator with a token that has ended. So a rotation first adds a version, the command saves it, and only
then are the others ended. The request that ends them names the version to keep by its token, so nobody can keep one that they do not have.
`TestAnInterruptedRotationLocksNobodyOut` loses the answer to each of a rotation's eight requests in turn. It fails if a version is ended before the file is written.

## Without the root group

Created keys stop after 10 s without the root group. These must not, so a gateway goes by the roster that it keeps with its identity. Two gaps followed:

- A gateway wrote that roster up to a second late. The command now asks each gateway to confirm that it has, before it saves the new key.
- A gateway that was down or asleep during the rotation would let the old key in until its first heartbeat. It now asks the root group first, and waits
  a second at most. That second counts from the oldest unanswered question, so an outage of the root group costs it once, and not at each request.

A gateway that is cut off still takes the old key. That is the price of letting the operator in, and the command names such gateways.

## The way back in

Before, `quarry init` could always write cluster.json anew from the authority. After a rotation it could not, and a thief with the admin token could rotate it
first. Writing each new key into authority.json would not do, as that file should lie in a safe place, and its backups would go stale. So the authority has a token of its
own, which is never rotated and of which gateways have only the hash. It gives away nothing new: the same file has the CA's key.
