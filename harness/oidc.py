"""An OpenID Connect provider, at which whoever `visitor` describes is signed on already."""

import base64
import hashlib
import json
import time
import uuid
from urllib.parse import parse_qsl, urlencode

from joserfc import jwt
from joserfc.jwk import ECKey, RSAKey

from harness import s3

CLIENT, SECRET = "pivotwell", "the-secret-of-the-client"

_DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"


def new_key(name: str, kind: type[RSAKey] | type[ECKey] = RSAKey) -> RSAKey | ECKey:
    return kind.generate_key(parameters={"kid": name})


class Provider(s3.Server):
    def __init__(self) -> None:
        super().__init__(_Endpoints)
        self.keys = [new_key("first")]
        self.visitor: dict[str, object] = {}
        self.times_asked_for_keys = 0
        #: What each code was asked for with. A device's also says whether it is `confirmed`.
        self.codes: dict[str, dict[str, str]] = {}

    def token(self, key: RSAKey | ECKey | None = None, **claims: object) -> str:
        """A claim that is `None` is left out."""
        key = key or self.keys[-1]
        usual = {"iss": self.url, "aud": CLIENT, "exp": int(time.time()) + 600}
        claims = usual | {"sub": f"id of {claims.get('email')}"} | claims
        header = {"alg": "RS256" if isinstance(key, RSAKey) else "ES256", "kid": key.kid}
        return jwt.encode(header, {k: v for k, v in claims.items() if v is not None}, key)

    def redeem(self, form: dict[str, str], authorization: str | None) -> dict[str, object]:
        if form["grant_type"] == _DEVICE_GRANT:
            if "confirmed" not in self.codes[form["device_code"]]:
                return {"error": "authorization_pending"}
            return {"id_token": self.token(None, **self.visitor)}
        asked = self.codes.pop(form["code"], {})
        challenge = base64.urlsafe_b64encode(
            hashlib.sha256(form["code_verifier"].encode()).digest()
        )
        if (
            authorization != "Basic " + base64.b64encode(f"{CLIENT}:{SECRET}".encode()).decode()
            or asked.get("code_challenge") != challenge.decode().rstrip("=")
            or asked.get("redirect_uri") != form["redirect_uri"]
        ):
            return {"error": "invalid_grant"}
        return {"id_token": self.token(None, **{"nonce": asked["nonce"]} | self.visitor)}


class _Endpoints(s3.Handler):
    server: Provider

    def serve(self) -> None:
        path, _, query = self.path.partition("?")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        form, provider, code = (
            dict(parse_qsl(query or body.decode())),
            self.server,
            uuid.uuid4().hex,
        )
        answer: dict[str, object] = {}
        match path:
            case "/.well-known/openid-configuration":
                names = ["jwks_uri", "authorization_endpoint", "token_endpoint"]
                names.append("device_authorization_endpoint")
                answer = {"issuer": provider.url, **{it: f"{provider.url}/{it}" for it in names}}
            case "/jwks_uri":
                provider.times_asked_for_keys += 1
                answer = {"keys": [key.as_dict(private=False) for key in provider.keys]}
            case "/authorization_endpoint":
                provider.codes[code] = form
                back = f"{form['redirect_uri']}?{urlencode({'code': code, 'state': form['state']})}"
                return self.reply(302, b"", [("Location", back)])
            case "/device_authorization_endpoint":
                provider.codes[code] = form
                answer = {"device_code": code, "user_code": code, "interval": 1, "expires_in": 60}
                answer["verification_uri"] = f"{provider.url}/confirm"
            case "/confirm":
                provider.codes[form["code"]]["confirmed"] = "yes"
            case "/token_endpoint":
                answer = provider.redeem(form, self.headers["Authorization"])
        self.reply(400 if "error" in answer else 200, json.dumps(answer).encode())

    do_GET = do_POST = serve
