# Requests with two meanings

Six defects had one shape: a request could be read in two ways, and the gateway silently took the one that the client had not meant.
Each was reproduced as a test before it was mended. Nothing here was measured.

**The bucket in the host name.** `PUT web.localhost/logs/x.log` overwrote a file in the bucket `logs`. Serving that style under a domain is
not enough, because the same happens under any name that was not configured. Looking whether the host's first label is an existing bucket
was rejected: the meaning of a request would change when somebody creates a bucket. So a dotted name that the gateway does not know is
refused. The price is that load balancers must be listed. The list also goes into the certificate, which lacked those names before.

**A copy onto itself** was a put, and a put starts the expiry anew. A put that keeps the expiry would still have rewritten every byte, ended
follows and moved a sliding expiry. It is now a command of its own that changes only the label and the tier. The first design missed two relatives,
which came up in reading what clients do. A copy onto another link of the same file is the same change. And the AWS command line copies a
large object in parts, so changing its class went through a completion, which makes a new file. Turning such a completion into the new
command would have needed two commits and a second kind of receipt. Instead each copied part notes its source, and a completion that replaces that source takes over
its expiry. It reads that while the source is frozen.

**An idempotency key** covered the URL and the body, but no header. The first fix hashed all conditions and the expiry too. Two existing tests
then failed, because they repeat an append without the condition or the TTL of its first attempt. They were right: such a repeat asks for nothing that was
not done, and the contract gives it its first answer. A second fingerprint, without both, was still too little: the fault test's
workload repeats an append with its condition but without its expiry. So a receipt lists the up to three fingerprints that leave something out. The type of an append is in none, since HTTP libraries add one that the same append in a batch would lack.

**`x-amz-rename-source: logs/a`** in the bucket `logs` is now the key `logs/a` if that exists, and `a` otherwise. Always taking the key would be
simpler, but the other spelling is documented and in use. Looking first has a trap: a retry finds `logs/a` gone, and moves `a` over it. So the choice is
recorded under the request's token. A person who ran the same command twice had no such protection, so the second spelling
was [dropped later](bugs/rename-source-is-guessed.md).

**A lifecycle** has only days from the last change, so getting and putting one changed an hour from creation into a day. Keeping any existing rule
whose rounded form comes back was rejected, because someone who really asks for a day would silently keep the hour, and lose files. The exact settings travel in
the rule's ID instead. That needs no state, shows the user why the days are not the whole truth, and survives a copy to another bucket.

**An append key could test guesses** against the MD5 that S3 uses as an ETag. Through S3 it could do so without leaving a trace, since a wrong offset and a wrong ETag have different codes.
Refusing all conditions on ETags would have taken a documented feature from such keys. Quarry's own ETags are an id and a version, so they remain allowed, and any other gets 403
before the file is looked at. Answers leak nothing, as even an empty append replaces the MD5, and each key has its own receipts.
