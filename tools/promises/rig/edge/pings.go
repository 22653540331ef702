package main

import (
	"flag"
	"math/rand"
	"time"
)

// A hardware router forwards packets at once, but leaves pings to its processor, which it guards with a policer.
var (
	pingLimit = flag.Float64("ping-limit", 0, "answer at most this many pings a second, with a burst of a tenth of that")
	pingLeast = flag.Duration("ping-delay", 0, "answer each ping after at least this long")
	pingExtra = flag.Duration("ping-jitter", 0, "add a random time of up to this to each answer")
)

// policer is a token bucket. The edge's lock guards it.
var policer struct {
	tokens   float64
	filledAt int64
}

// answerAsRouter calls send when the router would answer a ping that has just come, if it would at all.
func answerAsRouter(send func()) {
	if *pingLimit > 0 {
		t := now()
		policer.tokens = min(policer.tokens+seconds(t-policer.filledAt)**pingLimit, *pingLimit/10)
		policer.filledAt = t
		if policer.tokens < 1 {
			return
		}
		policer.tokens--
	}
	if delay := *pingLeast + time.Duration(rand.Float64()*float64(*pingExtra)); delay > 0 {
		time.AfterFunc(delay, send)
	} else {
		send()
	}
}
