package meta

import "fernhill.example/quarry/internal/base/rpc"

var (
	proposeRoute     = rpc.Route{Name: "meta.propose"}
	proposeAllRoute  = rpc.Route{Name: "meta.propose_all"}
	noticeRoute      = rpc.Route{Name: "meta.notice"}
	awaitRoute       = rpc.Route{Name: "meta.await"}
	askRoute         = rpc.Route{Name: "meta.ask"}
	watchRoute       = rpc.Route{Name: "meta.watch"}
	scanRoute        = rpc.Route{Name: "meta.scan", Class: rpc.Bulk}
	claimRoute       = rpc.Route{Name: "meta.claim"}
	rosterRoute      = rpc.Route{Name: "meta.roster"}
	probeRoute       = rpc.Route{Name: "meta.probe"}
	relayRoute       = rpc.Route{Name: "meta.relay"}
	cordonsRoute     = rpc.Route{Name: "meta.refresh_bars"}
	successorRoute   = rpc.Route{Name: "meta.successor"}
	forwardedRoute   = rpc.Route{Name: "meta.forwarded"}
	backlogsRoute    = rpc.Route{Name: "meta.backlogs"}
	usageRoute       = rpc.Route{Name: "meta.usage"}
	reportUsageRoute = rpc.Route{Name: "meta.report_usage", Class: rpc.Bulk}

	askOnRoute  = rpc.Route{Name: "meta.ask_on"}
	scanOnRoute = rpc.Route{Name: "meta.scan_on", Class: rpc.Bulk}

	acceptLossRoute = rpc.Route{Name: "meta.accept_loss"}
	compareRoute    = rpc.Route{Name: "meta.compare"}
)
