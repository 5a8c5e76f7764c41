"""Receives a repository's events. Run it as task.py is run."""

import os
import secrets
from http.server import BaseHTTPRequestHandler, HTTPServer

import kedge

repo = f"example/hooked-{secrets.token_hex(4)}"
secret = secrets.token_hex()
handled = 0


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        global handled
        body = self.rfile.read(int(self.headers["Content-Length"]))
        try:
            delivery = kedge.verify_webhook(secret, self.headers["Kedge-Signature"], body)
        except kedge.SignatureError:
            return self.send_error(401)
        for event in delivery["events"]:
            if event["position"] > handled:  # An event may come again.
                print(event["kind"], *(update["ref"] for update in event.get("updates", [])))
                handled = event["position"]
        self.send_response(204)
        self.end_headers()


with HTTPServer(("127.0.0.1", 0), Receiver) as receiver:
    with kedge.Client(os.environ["KEDGE_SERVER"], os.environ["KEDGE_TOKEN"]) as platform:
        platform.create_repo(repo)
        hook = platform.create_hook(repo, {"url": f"http://127.0.0.1:{receiver.server_port}", "secret": secret})
        commit = platform.create_commit(
            repo, {"branch": "main", "message": "Begin", "files": [{"path": "README", "content": "Hello\n"}]}
        )
        while handled < commit["position"]:
            receiver.handle_request()
        platform.delete_hook(repo, hook["id"])
