"""What a platform does for one task: it gives an agent a fork and a token, and lands the agent's work.

With kedge dev running, and the token that it printed in KEDGE_TOKEN:

    KEDGE_SERVER=http://127.0.0.1:7401 python3 task.py
"""

import os
import secrets

import kedge

project = f"example/project-{secrets.token_hex(4)}"
task = f"{project}-task"

with kedge.Client(os.environ["KEDGE_SERVER"], os.environ["KEDGE_TOKEN"]) as platform:
    platform.create_repo(project)
    first = platform.create_commit(
        project, {"branch": "main", "message": "Begin", "files": [{"path": "README", "content": "Hello\n"}]}
    )

    # The agent gets a fork, and a token for nothing else.
    platform.fork(project, {"name": task})
    token = platform.mint_token({"agent": "42", "repos": [task], "access": "write", "ttl_seconds": 3600})["token"]
    with kedge.Client(platform.server, token) as agent:
        readme = agent.get_file(task, "README")
        edit: kedge.types.FileEdit = {"path": "README", "content": readme.read().decode() + "from an agent\n"}
        work = agent.create_commit(
            task, {"branch": "main", "base": readme.headers["Kedge-Commit"], "message": "Say more", "files": [edit]}
        )

    platform.land(project, {"source": work["id"], "source_repo": task, "target": "main"})
    if platform.revoke_token({"token": token})["servers_unheard"]:
        raise SystemExit("a change of the agent's may still apply, so revoke its token again")
    platform.delete_repo(task)

    print(next(platform.follow(project, after=first["position"], ref="main"))["kind"])
    for commit in platform.iter_commits(project):
        print(commit["message"].strip())
    print(platform.get_file(project, "README").read().decode(), end="")
