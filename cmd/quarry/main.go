// Command quarry is every node of a Quarry cluster, and its command-line client.
package main

import (
	"os"

	"fernhill.example/quarry/internal/cli"
)

func main() { os.Exit(cli.Main()) }
