# Shown md5 makes metadata too large

**Found by** an outside test of S3 and keys. It came from the fix that shows an MD5 as metadata.

**How it showed.** An object with 2,001 bytes of metadata got `MetadataTooLarge` when a client sent back what `HeadObject` had shown.

**Cause.** The size was checked before the shown fields were taken out.

**Fix.** It is checked afterwards.

**Test.** `TestTheShownMD5IsNoUsersMetadata`.
