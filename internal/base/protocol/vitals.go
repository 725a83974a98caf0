package protocol

// SharedVitals has a meta node under load send its measures of itself to its peers, for the choice of leaders.
const SharedVitals = Hardening
