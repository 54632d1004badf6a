// Uses pgx, and prints what it learns.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, at := context.Background(), time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	pool := must(pgxpool.New(ctx, ""))
	defer pool.Close()
	must(0, pool.Ping(ctx))
	must(pool.Exec(ctx, "CREATE TABLE notes (id bigint, tags text[], price numeric(8, 2), at timestamptz)"))

	rows := pgx.CopyFromRows([][]any{{1, []string{"a", `b "c"`}, 1.25, at}, {2, nil, nil, nil}})
	fmt.Println(must(pool.CopyFrom(ctx, pgx.Identifier{"notes"}, []string{"id", "tags", "price", "at"}, rows)))

	batch := &pgx.Batch{}
	for id := 3; id <= 100; id++ {
		batch.Queue("INSERT INTO notes (id, price) VALUES ($1, $2)", id, 2)
	}
	must(0, pool.SendBatch(ctx, batch).Close())

	var tags []string
	var total float64
	query := "SELECT tags, (SELECT sum(price) FROM notes) FROM notes WHERE id = ANY ($1) AND at = $2"
	must(0, pool.QueryRow(ctx, query, []int64{1, 2}, at).Scan(&tags, &total))
	fmt.Println(tags, total)
}
