package main

// The record as rig/record.py reads it, which describes the fields. Times are in seconds since Began.
type summary struct {
	Began    float64        `json:"began"`
	Wrong    map[string]int `json:"wrong"`
	Overflow uint32         `json:"overflow"`
	Seconds  []second       `json:"seconds"`
	Losses   []loss         `json:"losses"`
	Resets   []reset        `json:"resets"`
}

type second struct {
	Sent      int            `json:"sent"`
	Unrouted  int            `json:"unrouted"`
	Slowest   float64        `json:"slowest"`
	TimerLate float64        `json:"timer_late"`
	Opened    map[string]int `json:"opened"`
	Refused   map[string]int `json:"refused"`
}

type loss struct {
	At     float64 `json:"at"`
	Switch int8    `json:"switch"`
	Kind   string  `json:"kind"`
}

type reset struct {
	At    float64 `json:"at"`
	Owner uint8   `json:"owner"`
	Ended float64 `json:"ended_for"`
	Kind  string  `json:"kind"`
}

func seconds(microseconds int64) float64 { return float64(microseconds) / 1e6 }

func (e *edge) summary() summary {
	s := summary{seconds(began.UnixMicro()), e.wrong, e.overflow, make([]second, now()/1e6+1), []loss{}, []reset{}}
	for i := range s.Seconds {
		s.Seconds[i] = second{TimerLate: seconds(e.timerLate[int64(i)]), Opened: map[string]int{}, Refused: map[string]int{}}
	}
	for id := uint32(1); id < e.packets.len; id++ {
		p := e.packets.at(id)
		f, tally := e.flows.at(p.flow), &s.Seconds[p.sent/1e6]
		tally.Sent++
		tally.Slowest = max(tally.Slowest, seconds(int64(p.delay)))
		if p.via < 0 {
			tally.Unrouted++
		} else if p.delay < 0 && f.refused == 0 {
			s.Losses = append(s.Losses, loss{seconds(p.sent), p.via, classNames[f.class]})
		}
	}
	for n := uint32(1); n < e.flows.len; n++ {
		f := e.flows.at(n)
		tally, kind := &s.Seconds[f.born/1e6], classNames[f.class]
		tally.Opened[kind]++
		if f.refused != 0 && f.mapped.ip == 0 {
			tally.Refused[kind]++
		} else if f.refused != 0 {
			var ended int64
			if f.ended != 0 {
				ended = f.refused - f.ended
			}
			s.Resets = append(s.Resets, reset{seconds(f.refused), f.owner, seconds(ended), kind})
		}
	}
	return s
}
