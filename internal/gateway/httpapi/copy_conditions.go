package httpapi

import (
	"strconv"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	onlyNameHeader         = "Quarry-If-Only-Name"
	destinationMatchHeader = "Quarry-If-Destination-Match"
	destinationFileHeader  = "Quarry-If-Destination-File-Id"
)

// routesHeeding has the headers that only some routes take. With its conditions, a copy replaces just what it has looked at.
var routesHeeding = map[string][]string{
	typeHintHeader:         {"mtime"},
	onlyNameHeader:         {"put", "append", "mtime"},
	destinationMatchHeader: {"rename", "import_rename"},
	destinationFileHeader:  {"rename", "import_rename"},
}

func (x *exchange) addOnlyName(request *files.Request) error {
	value, given := x.header(onlyNameHeader)
	if !given {
		return nil
	} else if value != "true" {
		return invalid("%s is true, or left out", onlyNameHeader)
	}
	if request.Conditions == nil {
		request.Conditions = new(catalog.Conditions)
	}
	request.Conditions.OnlyName = true
	return x.caller.Allow(keyring.Write, x.name)
}

func (x *exchange) addDestinationConditions(request *files.Request) {
	match := httpheader.ParseTags(x.fields[destinationMatchHeader])
	fileText, hasFile := x.header(destinationFileHeader)
	if match == nil && !hasFile {
		return
	}
	request.DestinationConditions = &catalog.Conditions{Match: match, NoneMatch: request.DestinationConditions.GetNoneMatch()}
	if hasFile {
		file, _ := strconv.ParseUint(fileText, 10, 64) // What is not an id names no file.
		request.DestinationConditions.File = &file
	}
}
