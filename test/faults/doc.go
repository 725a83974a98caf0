// Package faults checks Quarry's promises from outside: real processes fail
// under load, and the record of what clients sent and got is held against each
// promise. PROMISES.md lists them, and says how to run the check.
package faults
