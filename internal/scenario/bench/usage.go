package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"harbourline.example/calltree/internal/scenario/workload"
)

const megabyte = 1 << 20

// Usage is what a run cost, from its start until its last outcome. Only a devnet's validators can be measured.
type Usage struct {
	Seconds float64 `json:"seconds"`
	// The driver's process also runs the proxy that applies faults of the network.
	DriverCPUSeconds float64 `json:"driver_cpu_seconds"`
	DriverPeakMB     int     `json:"driver_peak_mb"`
	// LatestSendMs is the furthest that the driver fell behind the workload.
	LatestSendMs float64 `json:"latest_send_ms"`
	// ProxyLateMs is how much the proxy added to a delay that it was to give, on average.
	ProxyLateMs         float64 `json:"proxy_late_ms,omitzero"`
	Validators          int     `json:"validators"`
	ValidatorCPUSeconds float64 `json:"validator_cpu_seconds"`
	// LeaderCPUSeconds is the part of that which validators used while they led.
	LeaderCPUSeconds float64 `json:"leader_cpu_seconds"`
	// MeanMB and LargestMB are the validators' resident memory, sampled each second.
	MeanMB    []int `json:"mean_mb"`
	LargestMB []int `json:"largest_mb"`
	Work      *Work `json:"work,omitzero"`

	samples []cpuSample
}

type seat struct {
	ledger string
	number int
}

// cpuSample is the processor time that each seat had used by a moment.
type cpuSample struct {
	at      time.Time
	seconds map[seat]float64
}

// chargeLeaders adds up the time that seats used in their terms, which count from a start.
func (u *Usage) chargeLeaders(start time.Time, terms []Term) {
	for n := 1; n < len(u.samples); n++ {
		before, after, leaders := u.samples[n-1], u.samples[n], map[string]int{}
		for _, term := range terms {
			if start.Add(workload.Milliseconds(term.FromMs)).Before(after.at) {
				leaders[term.Ledger] = term.Seat
			}
		}
		for ledger, number := range leaders {
			u.LeaderCPUSeconds += max(after.seconds[seat{ledger, number}]-before.seconds[seat{ledger, number}], 0)
		}
	}
}

// measure samples each second until the context ends.
func (n *Network) measure(ctx context.Context) *Usage {
	began, u, workBefore := time.Now(), &Usage{}, n.work(ctx)
	var first Usage
	driverBefore, validatorsBefore := n.sample(&first)
	u.samples = first.samples
	for running := true; running; {
		running = sleep(ctx, time.Second)
		driver, validators := n.sample(u)
		u.DriverCPUSeconds, u.ValidatorCPUSeconds = driver-driverBefore, validators-validatorsBefore
	}
	u.Seconds, u.Work = time.Since(began).Seconds(), workBetween(workBefore, n.work(context.WithoutCancel(ctx)))
	if n.devnet != nil {
		u.ProxyLateMs = 1000 * n.devnet.Lateness().Seconds()
	}
	return u
}

// sample notes the memory in use now, and returns the processor time used so far.
func (n *Network) sample(u *Usage) (driverSeconds, validatorSeconds float64) {
	driverSeconds, driverMB := measureProcess(os.Getpid())
	u.DriverPeakMB = max(u.DriverPeakMB, driverMB)
	validators := n.validators()
	var running, totalMB, largestMB int
	sample := cpuSample{time.Now(), map[seat]float64{}}
	for _, v := range validators {
		used := v.EndedCPU.Seconds()
		if v.PID != 0 {
			seconds, mb := measureProcess(v.PID)
			used, running, totalMB, largestMB = used+seconds, running+1, totalMB+mb, max(largestMB, mb)
		}
		validatorSeconds, sample.seconds[seat{v.Ledger, v.Seat}] = validatorSeconds+used, used
	}
	u.samples = append(u.samples, sample)
	if running > 0 {
		u.Validators, u.MeanMB, u.LargestMB = len(validators), append(u.MeanMB, totalMB/running), append(u.LargestMB, largestMB)
	}
	return driverSeconds, validatorSeconds
}

// measureProcess gives zeros for a process that has just ended.
func measureProcess(pid int) (cpuSeconds float64, residentMB int) {
	p := process.Process{Pid: int32(pid)}
	times, timesErr := p.Times()
	memory, memoryErr := p.MemoryInfo()
	if timesErr != nil || memoryErr != nil {
		return 0, 0
	}
	return times.User + times.System, int(memory.RSS / megabyte)
}

func (u *Usage) print(out io.Writer, deals int) {
	cost := func(cpuSeconds float64) string {
		cores := fmt.Sprintf("%.2f cores", cpuSeconds/u.Seconds)
		if deals == 0 {
			return cores
		}
		return fmt.Sprintf("%s, %.3f CPU-ms a deal", cores, cpuSeconds*1000/float64(deals))
	}
	if u.Validators > 0 {
		fmt.Fprintf(out, "Validators  all %d: %s; each at most %d MB on average, and the largest %d MB\n",
			u.Validators, cost(u.ValidatorCPUSeconds), slices.Max(u.MeanMB), slices.Max(u.LargestMB))
		fmt.Fprintf(out, "            those that led: %s\n", cost(u.LeaderCPUSeconds))
	}
	if w := u.Work; w != nil {
		fmt.Fprintf(out, "Checks      a second: %.0f of certificates in %.2f s, %.0f of signatures in %.2f s; %.1f blocks a ledger\n",
			w.Certificates/u.Seconds, w.CertificateSeconds/u.Seconds, w.Signatures/u.Seconds, w.SignatureSeconds/u.Seconds,
			w.Blocks/u.Seconds/float64(u.Validators))
	}
	fmt.Fprintf(out, "Driver      %s, %d MB; it sent at most %.0f ms late\n",
		cost(u.DriverCPUSeconds), u.DriverPeakMB, math.Ceil(u.LatestSendMs))
	if u.ProxyLateMs > 0 {
		fmt.Fprintf(out, "Proxy       it added %.2f ms of its own to a delay, on average\n", u.ProxyLateMs)
	}
}
