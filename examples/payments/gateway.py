"""A client of `calltree gateway`, with only Python's standard library."""

import http.client
import json
import time
import urllib.error
import urllib.parse
import urllib.request


class Gateway:
    def __init__(self, url, token_file, patience=120):
        self.url = url
        self.patience = patience
        # The token is for the gateway alone, so it does not go through any proxy that the environment names.
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with open(token_file, encoding="utf-8") as file:
            self.headers = {"Authorization": "Bearer " + file.read().strip(), "Content-Type": "application/json"}

    def ask(self, path, body=None, **query):
        """Returns a final answer. Every request is safe to send again, so it is sent until it has one."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}{path}?{urllib.parse.urlencode(query)}", data, self.headers)
        give_up = time.monotonic() + self.patience
        while True:
            try:
                with self.opener.open(request, timeout=60) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                trouble = json.load(error)
                if error.code in (409, 422, 424):  # These are outcomes.
                    return trouble
                if error.code not in (503, 504):
                    raise RuntimeError(trouble["reason"]) from None
            except (OSError, http.client.HTTPException) as error:  # The gateway may be restarting.
                trouble = error
            if time.monotonic() > give_up:
                raise TimeoutError(trouble)
            time.sleep(0.2)

    def pages(self, prefix):
        page = {"next": ""}
        while "next" in page:
            page = self.ask("/v1/listing", prefix=prefix, cursor=page["next"])
            yield page

    def sheets(self, key, cursor):
        while True:
            sheet = self.ask("/v1/statement", key=key, **{"from": cursor})
            yield sheet
            if not sheet["more"]:
                return
            cursor = sheet["closing"]["cursor"]
