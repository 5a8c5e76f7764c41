// What a platform does for one task: it gives an agent a fork and a token, and lands the agent's work.
// With kedge dev running, and the token that it printed in KEDGE_TOKEN, compile it and run:
//
//   KEDGE_SERVER=http://127.0.0.1:7401 node task.js
import { Client } from "kedge-client";

const platform = new Client(process.env.KEDGE_SERVER ?? "", process.env.KEDGE_TOKEN);
const project = `example/project-${crypto.randomUUID()}`;
const task = `${project}-task`;

await platform.createRepo(project);
const first = await platform.createCommit(project, {
  branch: "main",
  message: "Begin",
  files: [{ path: "README", content: "Hello\n" }],
});

// The agent gets a fork, and a token for nothing else.
await platform.fork(project, { name: task });
const { token } = await platform.mintToken({ agent: "42", repos: [task], access: "write", ttl_seconds: 3600 });
const agent = new Client(platform.server, token);
const readme = await agent.getFile(task, "README");
const work = await agent.createCommit(task, {
  branch: "main",
  base: readme.headers.get("Kedge-Commit") ?? "",
  message: "Say more",
  files: [{ path: "README", content: `${await readme.text()}from an agent\n` }],
});

await platform.land(project, { source: work.id, source_repo: task, target: "main" });
if ((await platform.revokeToken({ token })).servers_unheard > 0) {
  throw new Error("a change of the agent's may still apply, so revoke its token again");
}
await platform.deleteRepo(task);

for await (const event of platform.follow(project, { after: first.position, ref: "main" })) {
  console.log(event.kind);
  break;
}
for await (const commit of platform.iterCommits(project)) console.log(commit.message.trim());
process.stdout.write(await (await platform.getFile(project, "README")).text());
