package s3api

import (
	"cmp"
	"net/http"

	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// absentSetting is a feature of S3 that Quarry lacks. Clients ask about many unbidden. They get
// what S3 says where the feature was never turned on, and may turn it off, which changes nothing.
type absentSetting struct {
	level     level
	parameter string
	// root and document are the answer to a GET. If missing is set, that is the code of a 404 instead.
	root     string
	document any
	missing  string
	// checkPut, if set, refuses a PUT unless it asks for what Quarry does anyway.
	checkPut  func(*exchange) error
	deletable bool
	// checkDelete, if set, does the same for a DELETE.
	checkDelete func(*exchange) error
}

var absentSettings = []absentSetting{
	{level: onObject, parameter: "acl", root: "AccessControlPolicy", document: privateACL, checkPut: (*exchange).checkPrivate},
	{level: onObject, parameter: "legal-hold", missing: "NoSuchObjectLockConfiguration", checkPut: checkStatus("OFF")},
	{level: onObject, parameter: "retention", missing: "NoSuchObjectLockConfiguration"},

	{level: onBucket, parameter: "acl", root: "AccessControlPolicy", document: privateACL, checkPut: (*exchange).checkPrivate},
	{level: onBucket, parameter: "logging", root: "BucketLoggingStatus", checkPut: checkStatus("")},
	{level: onBucket, parameter: "notification", root: "NotificationConfiguration", checkPut: checkStatus("")},
	{level: onBucket, parameter: "requestPayment", root: "RequestPaymentConfiguration", document: struct{ Payer string }{"BucketOwner"}, checkPut: checkStatus("")},
	{level: onBucket, parameter: "tagging", missing: "NoSuchTagSet", checkPut: (*exchange).checkNoTags, deletable: true},
	{level: onBucket, parameter: "policy", missing: "NoSuchBucketPolicy", deletable: true, checkDelete: (*exchange).checkNotPublic},
	{level: onBucket, parameter: "website", missing: "NoSuchWebsiteConfiguration", deletable: true},
	{level: onBucket, parameter: "encryption", missing: "ServerSideEncryptionConfigurationNotFoundError", deletable: true},
	{level: onBucket, parameter: "replication", missing: "ReplicationConfigurationNotFoundError", deletable: true},
	{level: onBucket, parameter: "object-lock", missing: "ObjectLockConfigurationNotFoundError"},
}

func settingRoutes() (all []route) {
	for _, s := range absentSettings {
		mayGet, mayChange := anyRight, needs(keyring.Admin)
		if s.level == onObject {
			mayGet, mayChange = needs(keyring.Read), needs(keyring.Write)
		}
		all = append(all, route{name: "get_setting", level: s.level, method: http.MethodGet, parameter: s.parameter, allow: mayGet, serve: s.get})
		if s.checkPut != nil {
			all = append(all, route{name: "put_setting", level: s.level, method: http.MethodPut, parameter: s.parameter, allow: mayChange, serve: s.put})
		}
		if s.deletable {
			all = append(all, route{name: "delete_setting", level: s.level, method: http.MethodDelete, parameter: s.parameter, allow: mayChange, serve: s.delete})
		}
	}
	return all
}

// find fails unless the setting's bucket or object exists.
func (s absentSetting) find(x *exchange) error {
	if s.level == onBucket {
		return x.headBucket()
	}
	_, err := x.Files.Stat(x.ctx, x.name())
	return err
}

func (s absentSetting) get(x *exchange) error {
	if err := s.find(x); err != nil {
		return err
	}
	if s.missing != "" {
		return problem.New(http.StatusNotFound, s.missing, "?%s is not set, and Quarry does not support it", s.parameter)
	}
	return x.answerDocument(s.root, cmp.Or[any](s.document, struct{}{}))
}

func (s absentSetting) put(x *exchange) error {
	if err := s.checkPut(x); err != nil {
		return err
	}
	return s.find(x)
}

func (s absentSetting) delete(x *exchange) error {
	err := s.find(x)
	if err == nil && s.checkDelete != nil {
		err = s.checkDelete(x)
	}
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}

// checkStatus takes a document that has nothing but this status and other defaults.
func checkStatus(off string) func(*exchange) error {
	return func(x *exchange) error {
		var setting struct {
			Status, MfaDelete, Payer string
			Unknown                  unknown `xml:",any"`
		}
		if err := x.readDocument(&setting); err != nil {
			return err
		}
		if cmp.Or(setting.Status, off) != off || cmp.Or(setting.MfaDelete, "Disabled") != "Disabled" || cmp.Or(setting.Payer, "BucketOwner") != "BucketOwner" {
			return notImplemented("turning this setting on")
		}
		return setting.Unknown.refuse()
	}
}

// noTags is a list of tags, which must be empty.
type noTags struct {
	Unknown unknown `xml:",any"`
}

func (x *exchange) checkNoTags() error {
	var tagging struct{ TagSet noTags }
	if err := x.readDocument(&tagging); err != nil {
		return err
	}
	return tagging.TagSet.Unknown.refuse()
}

const ownerXML = "<ID>" + httpheader.Owner + "</ID><DisplayName>" + httpheader.Owner + "</DisplayName>"

// privateACL is spelt out, because clients look for the prefix xsi, which encoding/xml would not choose.
var privateACL = struct {
	XML string `xml:",innerxml"`
}{"<Owner>" + ownerXML + `</Owner><AccessControlList><Grant><Grantee xmlns:xsi="` + schemaNamespace + `" xsi:type="CanonicalUser">` +
	ownerXML + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"}

// checkPrivate takes an ACL that grants nothing to anyone but the owner. One in the headers has been checked already.
func (x *exchange) checkPrivate() error {
	var policy struct {
		Owner             owner
		AccessControlList struct {
			Grant []struct {
				Grantee    struct{ ID, DisplayName, URI, EmailAddress string }
				Permission string
			}
		}
	}
	if err := x.readDocument(&policy); err != nil {
		return err
	}
	if policy.Owner != (owner{}) && len(policy.AccessControlList.Grant) == 0 {
		return notImplemented("an ACL that takes the owner's rights away")
	}
	for _, grant := range policy.AccessControlList.Grant {
		if to := grant.Grantee; to.ID != httpheader.Owner || to.URI+to.EmailAddress != "" || grant.Permission != "FULL_CONTROL" {
			return notImplemented("ACLs other than private")
		}
	}
	return x.checkNotPublic()
}
