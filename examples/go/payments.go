// A payment that is credited exactly once, and a fare that cannot overdraw, on redigo.
// Any number of goroutines may share the pool.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

type command []any

func key(owner, field string) string { return "wallets/{" + owner + "}" + field }

// Whether Weir answered with that kind of error.
func isReply(err error, prefix string) bool {
	var reply redis.Error
	return errors.As(err, &reply) && strings.HasPrefix(string(reply), prefix)
}

// Sends the commands in one round trip, and returns the last reply or the first error.
func send(pool *redis.Pool, commands []command) (any, error) {
	connection := pool.Get()
	defer connection.Close()
	last := len(commands) - 1
	for _, words := range commands[:last] {
		if err := connection.Send(words[0].(string), words[1:]...); err != nil {
			return nil, err
		}
	}
	return connection.Do(commands[last][0].(string), commands[last][1:]...)
}

// Only for commands that are safe to repeat: reads, and transactions that check for their receipt.
func insist(pool *redis.Pool, commands ...command) (any, error) {
	for pause := 10 * time.Millisecond; ; pause *= 2 {
		reply, err := send(pool, commands)
		isFinal := isReply(err, "") && !isReply(err, "BUSY") && !isReply(err, "UNKNOWN")
		if err == nil || isFinal || pause > 20*time.Second {
			return reply, err
		}
		time.Sleep(pause)
	}
}

// Returns false if the payment had been credited already.
func credit(pool *redis.Pool, rider, payment string, cents int64) (bool, error) {
	receipt := key(rider, "payment/"+payment)
	reply, err := insist(pool,
		command{"MULTI"},
		command{"SET", receipt, cents},
		command{"INCRBY", key(rider, "cash"), cents},
		command{"EXEC", "NX", receipt})
	return err == nil && reply != nil, err
}

// Returns whether the fare has been paid, now or before. It is not if funds are short.
func settle(pool *redis.Pool, trip, rider, driver string, fare int64) (bool, error) {
	receipt, fee := key(rider, "paid/"+trip), fare/5
	_, err := insist(pool,
		command{"MULTI"},
		command{"SET", receipt, fare},
		command{"ADDBY", key(rider, "cash"), -fare, "MIN", 0},
		command{"ADDBY", key(driver, "cash"), fare - fee},
		command{"ADDBY", key("platform", "fees"), fee}, // The busiest account goes last.
		command{"EXEC", "NX", receipt, "WHY"})
	if isReply(err, "GUARD") {
		return isReply(err, "GUARD 1 NX"), nil
	}
	return err == nil, err
}

func connect(address string) *redis.Pool {
	// Weir answers a stuck write with UNKNOWN before this time is up.
	options := []redis.DialOption{redis.DialReadTimeout(10 * time.Second)}
	// A cluster with TLS and users needs these three variables.
	if path := os.Getenv("EXAMPLE_CA_FILE"); path != "" {
		authorities := x509.NewCertPool()
		authorities.AppendCertsFromPEM(must(os.ReadFile(path)))
		options = append(options,
			redis.DialUseTLS(true),
			redis.DialTLSConfig(&tls.Config{RootCAs: authorities}),
			redis.DialUsername(os.Getenv("EXAMPLE_USER")),
			redis.DialPassword(os.Getenv("EXAMPLE_PASSWORD")))
	}
	dial := func() (redis.Conn, error) { return redis.Dial("tcp", address, options...) }
	return &redis.Pool{Dial: dial, MaxIdle: 16}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	words := []string{"127.0.0.1:7000", "di"}
	copy(words, os.Args[1:])
	pool, rider, driver := connect(words[0]), words[1], "driver-of-"+words[1]
	defer pool.Close()

	for count := 0; count < 2; count++ {
		if must(credit(pool, rider, "p7", 1850)) {
			fmt.Println("credited")
		} else {
			fmt.Println("already credited")
		}
	}
	for _, trip := range []string{"t1", "t1", "t2"} {
		if must(settle(pool, trip, rider, driver, 1000)) {
			fmt.Println(trip, "paid")
		} else {
			fmt.Println(trip, "declined")
		}
	}
	balances := must(redis.Int64s(insist(pool, command{"MGET", key(rider, "cash"), key(driver, "cash")})))
	fmt.Println("rider", balances[0], "driver", balances[1])
}
