package keyring

import (
	"errors"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
)

func TestARotationOfTheAdminTokenEndsOnlyTheVersionsThatNobodyVouchesFor(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, _ *Key) {
		old, _ := maker.ByToken(t.Context(), secrets.AdminToken)
		inUse, _ := maker.ByToken(t.Context(), secrets.Token)
		begin := func(caller *Key, name string) *Key {
			version, err := maker.BeginRotation(With(t.Context(), caller), name)
			if err != nil {
				t.Error(err)
			}
			return version
		}
		stray, spared, authoritys := begin(old, config.S3Key), begin(old, config.S3Key), begin(maker.authority, config.UserKey)
		next := begin(old, config.AdminKey)
		if err := maker.FinishRotation(With(t.Context(), old), config.AdminKey, next.Token(), spared.id); err != nil { // It ends its own caller.
			t.Error(err)
		}
		for version, want := range map[*Key]error{stray: ErrUnknown, spared: nil, authoritys: nil, inUse: nil} {
			if _, err := maker.ByToken(t.Context(), version.Token()); !errors.Is(err, want) {
				t.Errorf("%s of %s: %v, not %v", version.id, version.name, err, want)
			}
		}
	})
}
