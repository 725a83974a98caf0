//go:build tools

package s3tools

import (
	"fmt"
	"net/http"
	"testing"

	"fernhill.example/quarry/client"
)

func TestShippersNeedOnlyTheRightToCreate(t *testing.T) {
	s := newShell(t)
	var key client.NewKey
	s.cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "shipper", "right": "create", "prefix": "shipped/"}`)).Want(t, http.StatusOK).Decode(t, &key)
	asShipper := fmt.Sprintf("AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s ", key.ID, key.Secret)
	s.run("rm -r tree/many")
	for folder, line := range map[string]string{
		"cli":    "aws s3 cp --only-show-errors --recursive tree s3://default/shipped/",
		"rclone": "rclone copy --no-check-dest --s3-no-head --s3-no-check-bucket tree q:default/shipped/",
	} {
		s.run(asShipper+line+folder, "rclone check --download tree q:default/shipped/"+folder)
		s.want("! "+asShipper+line+folder, "may only create new ones")
	}
}
