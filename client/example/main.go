// Example is what a platform does for one task: it gives an agent a repository and a token, and lands the agent's work.
// With kedge dev running, and the token that it printed in KEDGE_TOKEN:
//
//	KEDGE_SERVER=http://127.0.0.1:7401 go run ./client/example
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/token"
)

func main() {
	ctx := context.Background()
	platform := &client.Client{Server: os.Getenv("KEDGE_SERVER"), Token: os.Getenv("KEDGE_TOKEN")}
	project := fmt.Sprint("example/project-", time.Now().Unix())
	task := project + "-task"

	check(platform.Create(ctx, project))
	_, err := platform.Commit(ctx, project, client.Commit{
		Branch: "main", Message: "Begin", Files: []client.File{{Path: "README", Content: []byte("Hello\n")}},
	})
	check(err)

	// The agent gets a fork, and a token for nothing else.
	check(platform.Fork(ctx, project, task))
	agent := &client.Client{Server: platform.Server}
	agent.Token, err = platform.Narrow(ctx, token.Scope{Agent: "42", Repos: []string{task}, Access: token.Write}, time.Hour)
	check(err)

	readme, base := read(ctx, agent, task)
	work, err := agent.Commit(ctx, task, client.Commit{
		Branch: "main", Base: base, Message: "Say more", Files: []client.File{{Path: "README", Content: append(readme, "from an agent\n"...)}},
	})
	check(err)

	_, err = platform.Land(ctx, project, client.Landing{Source: work.ID, SourceRepo: task, Target: "main", Strategy: "squash"})
	check(err)
	check(platform.Revoke(ctx, agent.Token))
	check(platform.Delete(ctx, task))

	readme, _ = read(ctx, platform, project)
	fmt.Print(string(readme))
}

func read(ctx context.Context, c *client.Client, repo string) (content []byte, commit string) {
	file, commit, err := c.File(ctx, repo, "main", "README")
	check(err)
	defer file.Close()
	content, err = io.ReadAll(file)
	check(err)
	return content, commit
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
