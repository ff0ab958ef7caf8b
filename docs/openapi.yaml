openapi: 3.1.0
info:
  title: Ledgerpost node API
  version: "1"
  description: The manual, with the WebSocket's frames, is api.md. A query parameter that is not listed here gets 400.
  license: { name: MIT, identifier: MIT }
servers:
  - url: http://127.0.0.1:7700
security:
  - token: []

paths:
  /v1/topics/{topic}/messages:
    parameters:
      - $ref: "#/components/parameters/topic"
    post:
      operationId: publish
      summary: Publish a message. After a 503 it may be stored; retry with the same key.
      parameters:
        - name: Idempotency-Key
          in: header
          description: The same key within 10 minutes, for one user and topic, is the same message.
          schema: { type: string, minLength: 1, maxLength: 255 }
      requestBody:
        description: The payload, up to 65,536 bytes.
        content:
          "*/*": {}
      responses:
        "201":
          description: Three stores hold the message on disk.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "400": { $ref: "#/components/responses/Error" }
        "401": { $ref: "#/components/responses/Error" }
        "413": { $ref: "#/components/responses/Error" }
        "429": { $ref: "#/components/responses/Retry" }
        "503": { $ref: "#/components/responses/Retry" }
    get:
      operationId: history
      summary: Read a page of history. With no cursor, the latest.
      parameters:
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 500, default: 50 } }
        - { name: before, in: query, schema: { $ref: "#/components/schemas/Cursor" } }
        - { name: after, in: query, schema: { $ref: "#/components/schemas/Cursor" } }
        - name: partial
          in: query
          description: Accept a page that may lack acknowledged messages.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: A page, oldest message first.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Page" }
        "400": { $ref: "#/components/responses/Error" }
        "401": { $ref: "#/components/responses/Error" }
        "429": { $ref: "#/components/responses/Retry" }
        "503": { $ref: "#/components/responses/Retry" }

  /v1/topics/{topic}/events:
    parameters:
      - $ref: "#/components/parameters/topic"
    get:
      operationId: subscribe
      summary: Follow a topic. The headers are sent once no message can be missed.
      parameters:
        - { name: Last-Event-ID, in: header, schema: { $ref: "#/components/schemas/Cursor" } }
        - name: after
          in: query
          description: Used if there is no Last-Event-ID.
          schema: { $ref: "#/components/schemas/Cursor" }
        - name: notices
          in: query
          description: Notices come as events named `notice`, in place of comments.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: Server-sent events. Each has a Cursor as its id and a Message as its data.
          content:
            text/event-stream: {}
        "400": { $ref: "#/components/responses/Error" }
        "401": { $ref: "#/components/responses/Error" }
        "429": { $ref: "#/components/responses/Retry" }
        "503": { $ref: "#/components/responses/Retry" }

  /v1/updates:
    post:
      operationId: updates
      summary: Read a page of each of many topics.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [topics]
              properties:
                limit: { type: integer, minimum: 1, maximum: 500, default: 50, description: For each topic. }
                topics:
                  type: array
                  maxItems: 500
                  items:
                    type: object
                    required: [topic]
                    properties:
                      topic: { type: string }
                      after: { $ref: "#/components/schemas/Cursor", description: "Without it, the latest page." }
      responses:
        "200":
          description: For each topic, in the order asked, its name beside the fields of a Page or of an Error.
          content:
            application/json:
              schema:
                type: object
                required: [topics]
                properties:
                  topics:
                    type: array
                    items:
                      type: object
                      required: [topic]
                      oneOf:
                        - required: [messages, older, newer, more, complete, expired]
                          properties:
                            messages: { type: array, items: { $ref: "#/components/schemas/Message" } }
                        - required: [error, message]
        "429": { $ref: "#/components/responses/Retry" }
        default: { $ref: "#/components/responses/Error" }

  /v1/ws:
    get:
      operationId: webSocket
      summary: Publish, subscribe and read history, pipelined on one WebSocket.
      parameters:
        - name: notices
          in: query
          description: Subscriptions also get `notice` answers.
          schema: { type: boolean, default: false }
        - name: cursors
          in: query
          description: A quiet subscription gets `subscribed` again now and then, with a later cursor.
          schema: { type: boolean, default: false }
      responses:
        "101": { description: The WebSocket is open. }
        "400": { $ref: "#/components/responses/Error" }
        "401": { $ref: "#/components/responses/Error" }
        "503": { $ref: "#/components/responses/Retry" }

  /v1/health:
    get:
      operationId: health
      summary: Whether the node is ready. A store is ready once it has caught up.
      security: []
      responses:
        "200":
          description: Ready.
          content:
            application/json:
              schema: { type: object, required: [ready], properties: { ready: { const: true }, warning: { type: string } } }
        "400": { $ref: "#/components/responses/Error" }
        "503": { $ref: "#/components/responses/Retry" }

  /v1/status:
    get:
      operationId: status
      summary: The node's state and counters. Admin only.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Error" }

  /v1/peers:
    get:
      operationId: peers
      summary: The account with each neighbour, connected or not. Admin only.
      responses:
        "200":
          description: The peers.
          content:
            application/json:
              schema:
                type: object
                required: [peers]
                properties:
                  peers: { type: array, items: { $ref: "#/components/schemas/Peer" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/peers/{id}:
    get:
      operationId: peer
      summary: The account with one neighbour. Admin only.
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/NodeId" } }
      responses:
        "200":
          description: The peer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Peer" }
        default: { $ref: "#/components/responses/Error" }

  /v1/operators:
    get:
      operationId: operators
      summary: This node's budgets, and what each operator has used of them. Admin only.
      responses:
        "200":
          description: The heaviest first.
          content:
            application/json:
              schema:
                type: object
                required: [budgets, operators]
                properties:
                  budgets: { $ref: "#/components/schemas/Budgets" }
                  operators: { type: array, items: { $ref: "#/components/schemas/Operator" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/activity:
    get:
      operationId: activity
      summary: The signed work that this node lately gave and took, at three scales. Admin only.
      responses:
        "200":
          description: The finest series first.
          content:
            application/json:
              schema:
                type: object
                required: [series]
                properties:
                  series: { type: array, items: { $ref: "#/components/schemas/Series" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/leave:
    post:
      operationId: leave
      summary: Take this store out of the directory and hand over its data. Admin only.
      responses:
        "202":
          description: Begun. In the status, store.replica.handed_over turns true at the end.
          content:
            application/json:
              schema: { type: object, required: [leaving], properties: { leaving: { const: true } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/stores/{id}:
    delete:
      operationId: giveUp
      summary: Stop waiting for a fellow store that will never run again. Admin only.
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/NodeId" } }
      responses:
        "204": { description: The store's other fellows are told too. }
        default: { $ref: "#/components/responses/Error" }

  /v1/revocations:
    post:
      operationId: revokeInvitation
      summary: Spread an operator's signed revocation of an invitation. Admin only.
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [by, signature, chain] }
      responses:
        "204": { description: Accepted. }
        default: { $ref: "#/components/responses/Error" }

  /v1/users:
    get:
      operationId: users
      summary: List the users. Admin only.
      responses:
        "200":
          description: The users, without tokens.
          content:
            application/json:
              schema:
                type: object
                required: [users, admin_used]
                properties:
                  admin_used: { $ref: "#/components/schemas/Amounts" }
                  users:
                    type: array
                    items:
                      $ref: "#/components/schemas/User"
                      required: [quota, used, over_quota]
                      properties:
                        quota: { $ref: "#/components/schemas/Amounts" }
                        used: { $ref: "#/components/schemas/Amounts" }
                        over_quota: { type: boolean, description: "Past a quota, or past their part of the node's allowance." }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createUser
      summary: Create a user. Admin only.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/User" }
      responses:
        "201":
          description: The user, with a token that is never shown again.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/User"
                  - { required: [rate, burst, token], properties: { token: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/users/{name}:
    delete:
      operationId: revokeUser
      summary: Revoke a user's token and end their streams. Admin only.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "204": { description: Revoked. }
        default: { $ref: "#/components/responses/Error" }

  /v1/users/{name}/quota:
    put:
      operationId: setQuota
      summary: Set a user's quota. What is left out goes back to the node's default. Admin only.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Quota" }
      responses:
        "204": { description: Set. }
        default: { $ref: "#/components/responses/Error" }

  /v1/users-confirmation:
    post:
      operationId: confirmUsers
      summary: Say that the users are right, which clears `users_restored` in the status. Admin only.
      responses:
        "204": { description: Cleared. }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics. Admin only.
      responses:
        "200":
          description: The text format, version 0.0.4.
          content:
            text/plain: {}
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    topic:
      name: topic
      in: path
      required: true
      description: 1 to 255 bytes of UTF-8.
      schema: { type: string, minLength: 1, maxLength: 255 }

  responses:
    Error:
      description: Refused.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Retry:
      description: Refused for now.
      headers:
        Retry-After: { required: true, schema: { type: integer } }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }

  schemas:
    NodeId: { type: string, pattern: "^[0-9a-f]{64}$" }
    MessageId: { type: string, pattern: "^[0-9a-f]{32}$" }
    Cursor: { type: string, pattern: "^[A-Za-z0-9_.-]+$", description: Opaque. Any node accepts it. }
    Time: { type: string, format: date-time }
    Count: { type: integer, minimum: 0 }
    Counts: { type: object, additionalProperties: { $ref: "#/components/schemas/Count" } }

    Series:
      type: object
      required: [step_s, capacity, buckets]
      properties:
        step_s: { $ref: "#/components/schemas/Count" }
        capacity: { $ref: "#/components/schemas/Count" }
        buckets:
          description: Oldest first, and at most capacity. start_s counts from the Unix epoch.
          type: array
          items:
            type: object
            required: [start_s, gave, took, refused]
            properties:
              start_s: { $ref: "#/components/schemas/Count" }
              gave: { $ref: "#/components/schemas/Counts", required: [relay, send, store] }
              took: { $ref: "#/components/schemas/Counts", required: [relay, send, store] }
              refused: { $ref: "#/components/schemas/Count" }

    Error:
      type: object
      additionalProperties: false
      required: [error, message]
      properties:
        error:
          enum: [invalid, unauthorized, forbidden, not_found, too_large, throttled, over_quota, overloaded, unavailable]
        message: { type: string, description: The cause and the remedy. }

    Receipt:
      type: object
      additionalProperties: false
      required: [id, sent_at, copies]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        sent_at: { $ref: "#/components/schemas/Time" }
        copies: { type: array, minItems: 3, uniqueItems: true, items: { $ref: "#/components/schemas/NodeId" } }

    Message:
      type: object
      additionalProperties: false
      required: [id, topic, sender, origin, verified, sent_at]
      oneOf: [{ required: [text] }, { required: [base64] }]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        topic: { type: string }
        sender: { type: string, description: The user's name on the origin. }
        origin: { $ref: "#/components/schemas/NodeId" }
        verified: { type: boolean, description: "The origin signed it. If false, anyone who knows the topic may have written it." }
        sent_at: { $ref: "#/components/schemas/Time" }
        text: { type: string, description: "The payload, if it is UTF-8." }
        base64: { type: string, contentEncoding: base64, description: The payload otherwise. }

    Page:
      type: object
      additionalProperties: false
      required: [messages, older, newer, more, complete, expired]
      properties:
        messages: { type: array, maxItems: 500, items: { $ref: "#/components/schemas/Message" } }
        older:
          oneOf: [{ $ref: "#/components/schemas/Cursor" }, { type: "null" }]
        newer: { $ref: "#/components/schemas/Cursor" }
        more: { type: boolean, description: Reading on in the same direction would find more now. }
        complete: { type: boolean, description: False only with partial=true. }
        expired: { type: boolean, description: "The `after` cursor is older than history, so unread messages may be gone." }

    User:
      type: object
      required: [name]
      properties:
        name: { type: string, pattern: "^[A-Za-z][A-Za-z0-9_-]{0,31}$" }
        rate: { type: integer, minimum: 1, description: Requests a second. }
        burst: { type: integer, minimum: 1, description: "Requests at once, after a pause." }
        quota: { $ref: "#/components/schemas/Quota" }

    Quota:
      description: The most bytes in 30 days. What is null or left out is the node's default.
      type: object
      additionalProperties: false
      properties:
        publish: { type: [integer, "null"], minimum: 0 }
        read: { type: [integer, "null"], minimum: 0 }

    Amounts:
      description: Bytes in 30 days. A message counts as its payload and 256 bytes.
      type: object
      additionalProperties: false
      properties:
        publish: { $ref: "#/components/schemas/Count" }
        read: { $ref: "#/components/schemas/Count" }

    Status:
      type: object
      required: [id, not_ready, member, cell, cells, links, neighbours, inbound_links, clock_ahead_seconds, stores, subscriptions, store, counters, api]
      properties:
        id: { $ref: "#/components/schemas/NodeId" }
        not_ready: { type: [string, "null"], description: Why the node is not ready. }
        warning: { type: [string, "null"], description: Trouble that leaves the node ready. }
        member: { type: boolean }
        cell: { $ref: "#/components/schemas/Count" }
        cells: { $ref: "#/components/schemas/Count" }
        links: { $ref: "#/components/schemas/Count" }
        neighbours: { $ref: "#/components/schemas/Count", description: The links to members that carry work. }
        inbound_links: { $ref: "#/components/schemas/Count", description: The links that the peer dialed. }
        versions:
          type: object
          properties:
            own: { type: string }
            peers: { type: object, description: How many linked peers run each release. }
            abilities: { type: object, description: "How many stores have each ability, by its number." }
        clock_ahead_seconds: { type: [number, "null"], description: Against the median neighbour's clock. }
        stores: { $ref: "#/components/schemas/Count" }
        subscriptions: { $ref: "#/components/schemas/Count" }
        store:
          description: The state of the log and of repair. Null for a node that only relays.
          type: [object, "null"]
          required: [leaving, log, replica]
        standing:
          description: How other nodes treat this one.
          type: object
          required: [state, reason, remedy]
          properties:
            state: { enum: [ok, throttled, cut_off] }
            reason: { type: string }
            remedy: { type: string }
        allowance:
          description: An estimate of the bytes that its operator can publish and read in 30 days.
          type: [object, "null"]
          required: [store_bytes, read_bytes, stores]
        budgets: { $ref: "#/components/schemas/Budgets" }
        counters: { $ref: "#/components/schemas/Counts", description: Totals since the node started. }
        revocations_owed: { type: boolean, description: "The network has yet to store the revocation of some token." }
        users_restored: { type: boolean, description: "The users may be from a backup, with tokens that were revoked since." }
        api: { $ref: "#/components/schemas/Counts", description: What users hold now. }

    Peer:
      type: object
      required: [id, connected, standing, reason, remedy, balance, unsigned, soft_limit, hard_limit, throttled_total, refused_total, checkpoint]
      properties:
        id: { $ref: "#/components/schemas/NodeId" }
        connected: { type: boolean }
        version: { type: [string, "null"], description: "The release that it says it runs, while it is connected." }
        standing: { enum: [cut_off, throttled, in_credit, contributor, newcomer, indebted] }
        reason: { type: string, description: Why the peer has this standing. }
        remedy: { type: string }
        operator: { type: [string, "null"], description: Its operator's id. Null for a stranger. }
        operator_name: { type: [string, "null"], description: What it calls its operator. Unchecked. }
        took: { $ref: "#/components/schemas/Count", description: "Units of work that it has had, before forgiveness." }
        gave: { $ref: "#/components/schemas/Count" }
        refuses_us: { enum: [throttled, cut_off, null] }
        last_refusal: { type: [string, "null"], description: How the account stood when its latest run of refusals began. }
        balance: { type: integer, description: What the peer owes by the checkpoint. Negative if this node owes. }
        unsigned: { $ref: "#/components/schemas/Count" }
        soft_limit: { $ref: "#/components/schemas/Count" }
        hard_limit: { $ref: "#/components/schemas/Count" }
        throttled_total: { $ref: "#/components/schemas/Count" }
        refused_total: { $ref: "#/components/schemas/Count" }
        deferred_total: { $ref: "#/components/schemas/Count", description: Requests refused as overloaded because the peer had to wait. }
        checkpoint:
          oneOf: [{ $ref: "#/components/schemas/Checkpoint" }, { type: "null" }]

    Budgets:
      description: Bytes. Traffic is for the last fifth of a month. The disk is null on a node that only relays.
      type: object
      required: [disk, traffic, upkeep_bytes]
      properties:
        upkeep_bytes: { type: integer, description: What was sent in that time beside the work. It closes no budget. }
      additionalProperties: { type: [object, "null"], required: [budget, used] }

    Operator:
      type: object
      required: [id, name, own, stores, standing, took, gave, disk, traffic, refused_total]
      properties:
        id: { type: string, pattern: "^[0-9a-f]{64}$" }
        name: { type: [string, "null"], description: What a neighbour of this operator calls it. Unchecked. }
        own: { type: boolean, description: Whether it runs this node. }
        stores: { $ref: "#/components/schemas/Count" }
        standing: { enum: [ok, throttled, cut_off] }
        took: { $ref: "#/components/schemas/Count", description: "Units on this node's links to its nodes, before forgiveness." }
        gave: { $ref: "#/components/schemas/Count" }
        disk: { $ref: "#/components/schemas/Counts", required: [used, limit] }
        traffic: { $ref: "#/components/schemas/Counts", required: [used, limit] }
        refused_total: { $ref: "#/components/schemas/Count", description: Since it last reached a limit. }

    Checkpoint:
      description: Each map has the two nodes' ids as its keys.
      type: object
      required: [owed, forgiven, owed_by_kind, signed_bytes, signatures]
      properties:
        owed: { $ref: "#/components/schemas/Counts" }
        forgiven: { $ref: "#/components/schemas/Counts" }
        owed_by_kind:
          type: object
          additionalProperties: { $ref: "#/components/schemas/Counts", required: [relay, send, store] }
        signed_bytes: { type: string, pattern: "^([0-9a-f]{2})+$" }
        signatures:
          type: object
          additionalProperties: { type: string, pattern: "^[0-9a-f]{128}$" }
