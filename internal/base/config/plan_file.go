package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"go.yaml.in/yaml/v3"

	"fernhill.example/quarry/internal/base/input"
)

// planFile is a Plan as it is written. YAML's own numbers will not do: they take 010 for 8, and 1.000 for 1.
type planFile struct {
	Shards            planCount    `yaml:"shards"`
	Replicas          planCount    `yaml:"replicas"`
	ExpiryGranularity planDuration `yaml:"expiry_granularity"`
	Port              planCount    `yaml:"port"`
	Hosts             []planHost   `yaml:"hosts"`
	PublicNames       `yaml:",inline"`
}

type planHost struct {
	Host  string    `yaml:"host"`
	Bind  string    `yaml:"bind"`
	Rack  string    `yaml:"rack"`
	Zone  string    `yaml:"zone"`
	Roles []Role    `yaml:"roles"`
	Class Class     `yaml:"class"`
	Port  planCount `yaml:"port"`
}

type (
	planCount    int64
	planDuration time.Duration
)

func (c *planCount) UnmarshalYAML(node *yaml.Node) error {
	return readPositive(node, input.Count, (*int64)(c))
}

func (d *planDuration) UnmarshalYAML(node *yaml.Node) error {
	return readPositive(node, input.Duration, (*time.Duration)(d))
}

// readPositive refuses zero, which a Plan takes to mean its default.
func readPositive[T ~int64](node *yaml.Node, parse func(string) (T, error), value *T) (err error) {
	if *value, err = parse(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	if *value == 0 {
		return fmt.Errorf("line %d: %s is not above zero; for the default, leave the field out", node.Line, node.Value)
	}
	return nil
}

// ReadPlan reads a plan in YAML or JSON. It ignores nothing, since a misspelt rack would silently weaken the cluster.
func ReadPlan(path string) (Plan, error) {
	content, err := input.ReadText(path)
	if err != nil {
		return Plan{}, err
	}
	file, err := parsePlan(content)
	if err != nil {
		return Plan{}, fmt.Errorf("%s: %w", path, err)
	}
	plan := Plan{
		Shards: int(file.Shards), Replicas: int(file.Replicas), ExpiryGranularity: time.Duration(file.ExpiryGranularity),
		Port: int(file.Port), PublicNames: file.PublicNames,
	}
	for _, h := range file.Hosts {
		plan.Hosts = append(plan.Hosts, Host{Host: h.Host, Bind: h.Bind, Rack: h.Rack, Zone: h.Zone, Roles: h.Roles, Class: h.Class, Port: int(h.Port)})
	}
	return plan, nil
}

func parsePlan(content []byte) (file planFile, err error) {
	if err := checkDocuments(content); err != nil {
		return file, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err = decoder.Decode(&file); errors.Is(err, io.EOF) {
		err = nil // Validate says what an empty plan lacks.
	}
	return file, err
}

// checkDocuments finds what decoding would pass over.
func checkDocuments(content []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for first := true; ; first = false {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil, isNull(document.Content[0]):
		case first:
			err = checkValues(document.Content[0], "the plan")
		default:
			err = fmt.Errorf(`line %d: a second document begins here; remove the "---", and list all hosts together`, document.Line)
		}
		if err != nil {
			return err
		}
	}
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// checkValues refuses what a template leaves for a variable that was never set, and names that only look like others.
func checkValues(node *yaml.Node, field string) error {
	invisible := func(r rune) bool { return !unicode.IsPrint(r) }
	switch {
	case isNull(node):
		return fmt.Errorf("line %d: %s lacks a value; give one, or leave it out", node.Line, field)
	case strings.ContainsFunc(node.Value, invisible), node.Value != strings.TrimSpace(node.Value):
		return fmt.Errorf("line %d: %+q has a space at an end, or an invisible character; remove that", node.Line, node.Value)
	}
	for i, child := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 {
			field = node.Content[i-1].Value
		}
		if err := checkValues(child, field); err != nil {
			return err
		}
	}
	return nil
}
