package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/replayaudit/replayaudit/internal/roots"
)

const (
	// A request gets so many tries, unless AWS_MAX_ATTEMPTS says otherwise. The pauses between them add up to about 6 s.
	tries                    = 9
	firstPause, longestPause = 50 * time.Millisecond, 4 * time.Second
	// A try ends once its connection has been silent for stallLimit, and all tries together after callLimit.
	stallLimit   = 20 * time.Second
	callLimit    = time.Minute
	hurriedLimit = 3 * time.Second
	// atOnce bounds the requests of one call that go side by side.
	atOnce = 8
)

var connect = sync.OnceValues(newClient)

// newClient reads AWS's usual settings, as the library's botocore does.
func newClient() (*s3.Client, error) {
	roots.FallBack()
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		if os.Getenv(name) == "" { // An empty one would hide a profile's endpoint from this SDK, and lead to Amazon.
			os.Unsetenv(name)
		}
	}
	transport := awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		dial := t.DialContext
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return impatient{conn}, err
		}
	})
	settings, err := config.LoadDefaultConfig(context.Background(),
		config.WithHTTPClient(transport), config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}),
		// Many stores lack the newer checksums. Certificates have digests of their own.
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, err
	}
	settings.Retryer = retryer // As an option it would hide AWS_MAX_ATTEMPTS.
	return s3.NewFromConfig(settings, func(o *s3.Options) { o.UsePathStyle = o.BaseEndpoint != nil && !wantsHostNames() }), nil
}

// wantsHostNames reports whether the profile asks for the bucket in the host's name, which is all that some stores take.
// botocore reads that setting, and this SDK does not.
func wantsHostNames() bool {
	text, _ := os.ReadFile(cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())) // It need not exist.
	profile := regexp.QuoteMeta(cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"), "default"))
	return regexp.MustCompile(`(?m)^\[(profile +)?` + profile + `\].*\n([^[\n].*\n|\n)*?[ \t]+addressing_style *= *virtual\s*$`).Match(text)
}

func retryer() aws.Retryer {
	return retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts, o.RateLimiter = tries, ratelimit.None
		o.Backoff = retry.BackoffDelayerFunc(func(try int, _ error) (time.Duration, error) { return pause(try), nil })
		o.Retryables = append(o.Retryables, retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
			// The SDK goes by an error's code for throttling, and the reply to a HEAD has none. Any reply may be cut short.
			status := replyIn(err).StatusCode
			if status == http.StatusTooManyRequests || status == http.StatusConflict || status/100 == 2 || errors.Is(err, io.ErrUnexpectedEOF) {
				return aws.TrueTernary
			}
			return aws.UnknownTernary
		}))
	})
}

func pause(try int) time.Duration { return rand.N(min(firstPause<<min(try, 16), longestPause)) }

// impatient is a connection that fails once nothing has passed either way for stallLimit.
type impatient struct{ net.Conn }

func (c impatient) Read(into []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallLimit)) // If that fails, so does the read.
	return c.Conn.Read(into)
}

func (c impatient) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(data)
}

// replyIn returns the reply that an error came of, or an empty one.
func replyIn(err error) *http.Response {
	var failed *smithyhttp.ResponseError
	if errors.As(err, &failed) && failed.Response != nil && failed.Response.Response != nil {
		return failed.Response.Response
	}
	return &http.Response{}
}

// regions has the region of each bucket that is not in the one of the settings. boto3 follows a bucket there too.
var regions sync.Map

// request is what one call of the SDK needs.
type request struct {
	ctx         context.Context
	client      *s3.Client
	bucket, key *string
}

func (r request) inRegion(o *s3.Options) {
	if region, known := regions.Load(*r.bucket); known {
		o.Region = region.(string)
	}
}

// call sends a request about a URL within callLimit.
func call(url string, send func(request) error) error {
	return patiently(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), callLimit)
		defer cancel()
		defer hurry(cancel)()
		return callIn(ctx, url, send)
	})
}

var (
	// errOutage is an ErrStore that may pass by itself, unlike a refusal.
	errOutage   = fmt.Errorf("%w", ErrStore)
	hasAnswered atomic.Bool
	patience    atomic.Pointer[func(outage error) (again bool)]
)

// interrupted is the context of HurryAfter.
var interrupted atomic.Pointer[context.Context]

// HurryAfter gives each request only hurriedLimit once ctx has ended. So a command that is interrupted during an outage
// ends soon, and one that is not can still tidy up.
func HurryAfter(ctx context.Context) { interrupted.Store(&ctx) }

func hurry(cancel func()) (stop func() bool) {
	ctx := interrupted.Load()
	if ctx == nil {
		return func() bool { return false }
	}
	return context.AfterFunc(*ctx, func() { time.AfterFunc(hurriedLimit, cancel) })
}

// WaitOutOutages has this process wait for a store that has answered before, until ctx ends, as it would for a
// file server. It logs a warning after each round of tries.
func WaitOutOutages(ctx context.Context, log *slog.Logger) {
	wait := func(outage error) bool {
		if ctx.Err() == nil {
			log.Warn("waiting for the store", "error", outage)
			time.Sleep(time.Second)
		}
		return ctx.Err() == nil
	}
	patience.Store(&wait)
}

func patiently(try func() error) error {
	for {
		err, wait := try(), patience.Load()
		if !errors.Is(err, errOutage) || !hasAnswered.Load() || wait == nil || !(*wait)(err) {
			return err
		}
	}
}

// callIn turns any error into absence or an ErrStore. A missing bucket is no absence, as the endpoint may be wrong.
func callIn(ctx context.Context, url string, send func(request) error) error {
	bucket, key := split(url)
	client, err := connect()
	if err = cmp.Or(CheckBucket(bucket), err); err == nil {
		r := request{ctx, client, &bucket, &key}
		err = send(r)
		if region := replyIn(err).Header.Get("X-Amz-Bucket-Region"); region != "" && replyIn(err).StatusCode < http.StatusForbidden {
			regions.Store(bucket, region)
			err = send(r)
		}
	}
	var answer smithy.APIError
	kind, status := errOutage, replyIn(err).StatusCode
	if client == nil || status/100 == 3 || status/100 == 4 && status != http.StatusTooManyRequests {
		kind = ErrStore
	}
	switch {
	case err == nil:
		hasAnswered.Store(true)
		return nil
	case err == fs.ErrNotExist || errors.As(err, &answer) && answer.ErrorCode() == "NoSuchKey":
		return absent(url)
	case answer != nil && status != 0:
		return fmt.Errorf("%s: %w with %d %s: %s", url, kind, status, answer.ErrorCode(), answer.ErrorMessage())
	}
	// The cause is not wrapped, as it may be that some file of settings does not exist.
	return fmt.Errorf("%s: %w (check AWS_ENDPOINT_URL and the credentials): %v", url, kind, err)
}

func absent(url string) error { return &fs.PathError{Op: "open", Path: url, Err: fs.ErrNotExist} }
