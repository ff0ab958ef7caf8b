// Answers `ping` with `pong` in a topic: `npm run bot -- URL TOKEN TOPIC`.
import { Client } from "ledgerpost-web";

const [url = "", token = "", topic = "lobby"] = process.argv.slice(2);
const client = await Client.connect({ url, token });
const messages = await client.subscribe(topic);
console.log(`Listening in ${topic} as ${client.identity.user}`);
for await (const message of messages) {
  if (message.text === "ping") await client.publish(topic, "pong");
}
