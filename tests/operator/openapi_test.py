"""Asks a running node for every route in docs/openapi.yaml, and holds the answers to it."""

import json
import struct
import unittest
from pathlib import Path
from typing import Any

import jsonschema
import yaml
from operators import LOCAL_PORT, PUBLIC_PORT, OperatorTest

DESCRIPTION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
QUERY_VALUES = {"page": 1, "from": "1", "to": "2100-01-01", "relay": "ada", "hash": "0" * 64}
QUERY_VALUES |= {"lat": "50.1", "lon": "8.7", "line": "3", "ping": "", "per_page": "100"}
QUERY_VALUES |= {"country": "DE,IS", "status": "verified", "basis": "own-town,other-places"}


def unsigned_report(epoch: int) -> bytes:
    return struct.pack("<IIHB", epoch, 0, 1, 0) + bytes(64)


class OpenApi(OperatorTest):
    def ask(self, path: str, method: str, epoch: object, port: int = LOCAL_PORT, **options: Any) -> Any:
        """Returns the response, once it has checked it against the description."""
        operation = DESCRIPTION["paths"][path]["get" if method == "head" else method]
        names = [each["name"] for each in operation.get("parameters", []) if each["in"] == "query"]
        values = QUERY_VALUES | ({"country": "DE"} if path.endswith("/preview") else {})
        query = "&".join(f"{name}={values[name]}" for name in names)
        target = path.format(epoch=epoch, relay=0, file="page.js", step=3, first=2) + f"?{query}"
        response, body = self.operators[0].request(target, method.upper(), port, **options)
        described = operation["responses"]
        is_error = response.status >= 400
        expected = DESCRIPTION["components"]["responses"]["Error"] if is_error else described[str(response.status)]
        if "content" in expected and method != "head":
            schema = expected["content"][response.headers.get_content_type()].get("schema")
            if schema:
                whole = {"components": DESCRIPTION["components"], **schema}
                jsonschema.Draft202012Validator(whole).validate(json.loads(body))
        return response

    def check_reading(self, path: str, tags: list[str]) -> None:
        response = self.ask(path, "get", "latest")
        if "{first}" in path:  # This network has had no restart.
            return self.assertEqual(response.status, 404)
        self.assertEqual(response.status, 200)
        first = self.complete if "/preview" in path or "/round-trips" in path else 0  # They need a complete epoch.
        first = "held" if "{step}" in path else first
        self.assertEqual(self.ask(path, "head", first).status, 200)
        self.assertEqual(self.ask(path, "get", first, PUBLIC_PORT).status, 200 if tags == ["public"] else 404)
        if "304" in DESCRIPTION["paths"][path]["get"]["responses"] and "{epoch}" in path:
            tag = self.ask(path, "get", first).headers["ETag"] if first != "held" else "*"  # That one moves on.
            self.assertEqual(self.ask(path, "get", first, headers={"If-None-Match": tag}).status, 304)
        if "{epoch}" in path:
            self.assertEqual(self.ask(path, "get", 1_000_000).status, 404)
            self.assertEqual(self.ask(path, "get", "soon").status, 400)

    def test_every_route_answers_as_described(self) -> None:
        for founder in self.found("ada", "ben", "cy"):
            founder.start("--new")
        status = self.operators[0].wait_for("/v1/status", lambda status: status["last_complete"])
        self.operators[0].wait_for("/v1/epochs/latest/alarms.json", bool)
        self.complete = status["last_complete"]
        for path, item in DESCRIPTION["paths"].items():
            if "get" in item:
                with self.subTest(path):
                    self.check_reading(path, item["get"]["tags"])
        self.ask("/v1/epochs/{epoch}", "get", status["epoch"])
        self.ask("/v1/epochs/{epoch}/reports/{relay}", "get", status["epoch"])
        for body, expected in [(unsigned_report(0), 200), (unsigned_report(1_000_000), 503), (b"?", 400)]:
            self.assertEqual(self.ask("/v1/reports", "post", 0, body=body).status, expected)
        self.assertEqual(self.ask("/v1/reports", "post", 0, PUBLIC_PORT, body=unsigned_report(0)).status, 404)


if __name__ == "__main__":
    unittest.main()
