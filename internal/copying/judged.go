package copying

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"fernhill.example/quarry/client"
)

// ErrSpared says why a name was neither replaced nor deleted.
var ErrSpared = errors.New("it was written during this run, and was left as it is")

// ContentOf names the bytes that a listing has shown. A link that the key may not read has no id.
func ContentOf(e *client.Entry) client.Content {
	file, _ := strconv.ParseUint(e.FileID, 10, 64)
	return client.Content{FileID: file, RewriteVersion: uint64(e.RewriteVersion), Size: e.Size}
}

// Has reports whether a version has the bytes that were judged.
func Has(version client.Info, judged client.Content) bool {
	return ContentOf(&client.Entry{FileID: version.FileID, RewriteVersion: version.RewriteVersion, Size: version.Size}) == judged
}

// Pin returns what the conditions of a write need to know of the version that was judged.
// It fails with [client.ErrChanged] if the name has other bytes by now, or none.
func Pin(ctx context.Context, file client.File, judged client.Content) (client.Info, error) {
	info, err := file.Stat(ctx)
	if errors.Is(err, client.ErrNotFound) || err == nil && !Has(info, judged) {
		return info, client.ErrChanged
	}
	return info, err
}

// Still are the conditions that a name still has a version's bytes.
func Still(version client.Info) []client.WriteOption {
	return []client.WriteOption{client.IfFileID(version.FileID), client.IfMatch(version.ETag)}
}

// PinGrowing is [Pin] for a file that is to be replaced whatever is appended to it, and has lost a race already.
// The conditions then hold for the file, as no upload could keep up with a live log's versions.
func PinGrowing(ctx context.Context, file client.File, judged client.Content) (client.Info, error) {
	info, err := Pin(ctx, file, judged)
	if judged.Size = info.Size; errors.Is(err, client.ErrChanged) && Has(info, judged) {
		err = nil
	}
	info.ETag = "*"
	return info, err
}

// InPlace makes a write into a version, which must not show under any other name.
// A gateway that has not been upgraded refuses that condition, so the names are then counted just before.
func InPlace(ctx context.Context, file client.File, version client.Info, write func(conditions ...client.WriteOption) error) error {
	if err := write(append(Still(version), client.IfOnlyName())...); !errors.Is(err, client.ErrBadRequest) {
		return err
	}
	if now, err := file.Stat(ctx); errors.Is(err, client.ErrNotFound) || now.OtherNames > 0 {
		return client.ErrChanged
	} else if err != nil {
		return err
	}
	return write(Still(version)...)
}

// Over is the condition of a rename over a version. The zero version stands for a free name.
func Over(version client.Info) client.WriteOption {
	if version.FileID == "" {
		return client.IfAbsent()
	}
	return client.IfDestination(version.FileID, version.ETag)
}

// RenameOver gives a draft the name of a version. Like [InPlace], it checks what an earlier gateway cannot.
func RenameOver(ctx context.Context, draft client.File, written client.Info, file client.File, old client.Info) (client.Info, error) {
	if info, err := draft.Rename(ctx, file, append(Still(written), Over(old))...); !errors.Is(err, client.ErrBadRequest) {
		return info, err
	}
	if now, err := file.Stat(ctx); err != nil {
		return now, err
	} else if now.FileID != old.FileID || old.ETag != "*" && now.ETag != old.ETag {
		return now, client.ErrChanged
	}
	return draft.Rename(ctx, file, Still(written)...)
}

// Delete removes a name if it still has the bytes that were judged, and otherwise fails with [ErrSpared] or [client.ErrNotFound].
func Delete(ctx context.Context, file client.File, judged client.Content) error {
	version, err := Pin(ctx, file, judged)
	switch {
	case err == nil:
		err = file.Delete(ctx, Still(version)...)
	case errors.Is(err, client.ErrForbidden) && judged.FileID == 0: // To this key, a link from another bucket is an empty file.
		err = file.Delete(ctx, client.IfSize(0))
	case errors.Is(err, client.ErrChanged) && version.FileID == "":
		return client.ErrNotFound
	}
	if err = cmp.Or(RefusedInDoubt(err), err); LostRace(err) {
		return ErrSpared
	}
	return err
}
