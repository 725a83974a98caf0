# What a retention allows

**The problem.** Tests from outside found eleven bugs around retentions. Three places each judged in their own way, and the model
of a retained file knew neither lives, types, guests nor markers. All options here were weighed by argument, and not measured.

## One judge

`breaksRetention` lists what is allowed. A freeze and a decision describe their effect as a `Change`, and ask it too.
That let an upload which only relabels a file through, with the same check as `CopyObject`.

`TestNoLinkTrashOrImportGetsRoundTheRules` predicts no answers. It sends any request, and compares each file with what it was before.
It found one more way to lock a file in the first fix: a link made from a renamed guest.

## Guests

| option | verdict |
|---|---|
| A new link brings its bucket's retention, and only later rules do not | The other bucket's admin sets the rule first, and locks each file that a job links there |
| A retention keeps only the guest name | The name could still lead to other bytes, and the owner could never free the file |
| No guest ever counts | A log that is moved to an archive while `latest` still points at it would stay unprotected for good |
| **Own names count, and renamed guests once no own name is left** | A rename into another bucket also brings the retention of that moment, as its sender may move the file |

Renamed guests still lengthen a life and give a trash, as both only keep data, and the owner can delete the file all the same.

## Lost bytes

| option | verdict |
|---|---|
| Any bytes may fill a lost range | An admin could forge a record after any loss |
| A digest of each chunk's plain bytes | It costs every repack a hash, and helps no chunk that exists |
| **Make the stored bytes anew, and check the record's checksum and MACs** | No new state. It needs the same compressor and index builder, and the bytes' exact times |

So some bytes cannot be checked, and are refused: a staged record that was compressed against a primer, a chunk of which the file
has only a part, and one whose indexes this program would build differently. A digest would close all but the first for new chunks.

## Old programs

87df9c45 and c42108a5 send the same requests, so nothing can refuse only the first. Refusing all who state no version would break `curl`.
Quarry's old clients alone combine Go's `User-Agent` with `Accept-Encoding: identity`, and are refused only what would lose a setting.
