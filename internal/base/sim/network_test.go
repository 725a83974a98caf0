package sim_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

type text struct{ value string }

func (m *text) SizeVT() int                                  { return len(m.value) }
func (m *text) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, m.value), nil }
func (m *text) UnmarshalVTUnsafe(b []byte) error             { m.value = string(b); return nil }

func TestCallTellsNotSentFromUnknown(t *testing.T) {
	run(t, 1, func(world *sim.World, director *sim.Process) {
		network, server, mux := world.NewNetwork(), world.NewProcess("server"), rpc.Mux{}
		route, served := rpc.Route{Name: "echo"}, 0
		rpc.Handle(mux, route, func(_ context.Context, request *text) (*text, error) {
			served++
			task.Sleep(context.Background(), server, time.Second)
			return &text{request.value + "!"}, nil
		})
		network.Serve(server, "server", mux)
		expect := func(situation, want string, wantServed int) {
			var response text
			err := network.From(director, "client").Call(context.Background(), "server", route, &text{"hello"}, &response)
			got := response.value
			if errors.Is(err, rpc.ErrNotSent) {
				got = "not sent"
			} else if err != nil {
				got = "unknown"
			}
			if got != want || served != wantServed {
				t.Errorf("%s: %s after %d served, want %s after %d", situation, got, served, want, wantServed)
			}
			network.Heal()
		}
		expect("calm", "hello!", 1)
		network.Cut("client", "server")
		expect("request lost", "unknown", 1)
		network.Cut("server", "client")
		expect("answer lost", "unknown", 2)
		world.After(time.Second/2, server.Kill)
		expect("killed while serving", "unknown", 3)
		expect("dead", "not sent", 3)
	})
}
