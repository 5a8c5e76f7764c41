package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
)

func echo(_ context.Context, _ Member, body []byte) ([]byte, error) { return body, nil }

func TestCall(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, withTLS)
	b.Handle("greet", func(_ context.Context, from Member, body []byte) ([]byte, error) {
		if from != a.Self() || string(body) == "fail" {
			return nil, errors.New("no thanks")
		}
		return body, nil
	})
	for _, size := range []int{0, 1, maxSharedBytes, 5 << 20} {
		body := bytes.Repeat([]byte{'x'}, size)
		if got, err := a.Call(t.Context(), b.Self(), "greet", body); err != nil || !bytes.Equal(got, body) {
			t.Errorf("%d bytes came back as %d, %v", size, len(got), err)
		}
	}
	for name, want := range map[string]string{"greet": "no thanks", "unknown": "no handler for unknown"} {
		_, err := a.Call(t.Context(), b.Self(), name, []byte("fail"))
		if remote, ok := errors.AsType[*RemoteError](err); !ok || remote.Message != want || errors.Is(err, ErrUnreachable) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestGivingUpIsNotThePeersFault(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	b.Handle("hang", func(ctx context.Context, _ Member, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	if _, err := a.Call(ctx, b.Self(), "hang", nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrUnreachable) {
		t.Errorf("canceled: %v", err)
	}
	<-ended
	ctx, cancel = context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := a.Call(ctx, b.Self(), "hang", nil); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrUnreachable) {
		t.Errorf("timed out: %v", err)
	}
}

func TestStream(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	writes := make(chan []byte)
	b.HandleStream("follow", func(ctx context.Context, _ Member, body []byte, w io.Writer) error {
		for data := range writes {
			if _, err := w.Write(data); err != nil {
				return err
			}
		}
		return errors.New(string(body))
	})
	stream, err := a.Stream(t.Context(), b.Self(), "follow", []byte("that was all"))
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	for _, size := range []int{1, 3*maxPieceBytes + 1, 2} {
		want, got := bytes.Repeat([]byte{byte(size)}, size), make([]byte, size)
		writes <- want
		if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("reading %d bytes: %v", size, err)
		}
	}
	close(writes)
	_, err = io.ReadAll(stream)
	if remote, ok := errors.AsType[*RemoteError](err); !ok || remote.Message != "that was all" {
		t.Errorf("the end: %v", err)
	}
}

func BenchmarkCall(b *testing.B) {
	caller, callee := startPair(b)
	callee.Handle("drop", func(context.Context, Member, []byte) ([]byte, error) { return nil, nil })
	for _, size := range []int{4 << 10, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			body := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := caller.Call(b.Context(), callee.Self(), "drop", body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
