import base64
from datetime import UTC, datetime, timedelta

from ledgerpost import Unauthorized, verify_webhook
from standardwebhooks import Webhook

from .cluster import eventually
from .proxy import Answer, Request, serve
from .test_rooms import TwoPeople


class Notifications(TwoPeople):
    def setUp(self) -> None:
        super().setUp()
        self.requests: list[Request] = []
        self.url = self.enterContext(serve(self.receive))

    def receive(self, request: Request) -> Answer:
        self.requests.append(request)
        return 200, b""

    def test_a_webhook_is_read_only_if_it_is_fresh_and_as_the_node_signed_it(self) -> None:
        secret = self.ada.add_webhook(self.url).secret
        self.ada.notify(self.room, "all")
        self.assertEqual(self.ada.me().rooms[0].notify, "all")
        sent = self.bob.send(self.room, "hello, 世界")
        request = eventually(lambda: self.requests)[0]
        headers, body = request.headers, request.body
        data = verify_webhook(secret, headers, body).data
        self.assertEqual((data.id, data.from_account, data.text), (sent.id, self.bobs_id, sent.text))

        self.assertRaises(Unauthorized, verify_webhook, secret, headers, body.replace(b"hello", b"jello"))
        self.assertRaises(Unauthorized, verify_webhook, "whsec_YW5vdGhlcg==", headers, body)
        self.assertRaises(Unauthorized, verify_webhook, secret, {}, body)
        for name in "webhook-id", "webhook-timestamp", "webhook-signature":
            self.assertRaises(Unauthorized, verify_webhook, secret, {**headers, name: "nönsense"}, body)
        then = datetime.now(UTC) - timedelta(minutes=6)
        signature = Webhook(secret).sign(headers["webhook-id"], then, body)
        old = {**headers, "webhook-timestamp": str(int(then.timestamp())), "webhook-signature": signature}
        self.assertRaisesRegex(Unauthorized, "too old", verify_webhook, secret, old, body)

    def test_a_push_subscription_is_listed_until_it_is_removed(self) -> None:
        # Any public key of the curve will do for a browser's.
        p256dh, auth = self.bob.push_key(), base64.urlsafe_b64encode(bytes(16)).decode().rstrip("=")
        id = self.ada.add_push(self.url, p256dh=p256dh, auth=auth)
        self.assertEqual([(it.id, it.kind) for it in self.ada.subscriptions()], [(id, "push")])
        self.ada.remove_subscription(id)
        self.assertEqual(self.ada.subscriptions(), [])
