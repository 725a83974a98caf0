# Promises that differ from those of 87df9c45

The documents of 87df9c45 were compared with today's, promise by promise. The behaviour was not tried again for this. Beside the end of [the order between connections](no-order-between-connections.md) and the mount's changes, these are narrower or different:

| 87df9c45 | now | why |
|---|---|---|
| Any key's ranges of a growing S3 object get the version that they name | At most 64 keys that may write do, for one object in a day | [ranges of growing files](ranges-of-growing-files.md) |
| A playlist is stored even if one of its segments was refused | It is refused too | [a refused segment](no-order-between-connections.md#a-refused-segment) |
| A name without a slash works with any key | A key for certain buckets must name the bucket | [one name](one-name.md) |
| A restore that leaves out expired files exits with 0 | It mostly exits with 9 | [one name](one-name.md) |
| A file is repacked at once from 512 extents | From 3,072 | [repacking once](repacking-once.md) |
| 95 % of the usual rate is always admitted, and a pause sheds nothing | Batches are shed too, a pause's backlog is shed after 10 s, and outside a surge the floor is 70 % | [the limits](../docs/limits.md#a-surge) |

Two features narrow a promise only where they are turned on: a zone that is away is not repaired in bulk, and with the audit trail, full stores refuse deletes.
