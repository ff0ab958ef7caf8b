openapi: 3.1.0
info:
  title: Ledgerpost node API
  version: 0.6.0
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
        - name: Ledgerpost-First-Run
          in: header
          description: >-
            For a retry with a key, the `Ledgerpost-Run` that the node gave at or before its first try, or 0.
            A node that lacks the key, and may have lost it, then answers 400 and makes no second message.
          schema: { type: integer, minimum: 0 }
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

  /v1/chat:
    get:
      operationId: chatWebSocket
      summary: Make the calls under /v1/chat/, pipelined on one WebSocket, which can also push updates. Their manual is rooms.md.
      responses:
        "101": { description: The WebSocket is open. }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/me:
    post:
      operationId: chatMe
      summary: Show the account, its rooms with their unread counts, and its invitations.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Me" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/rename:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatRename
      summary: Set the account's name.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: { $ref: "#/components/schemas/Name" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/create:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatCreate
      summary: Make a room.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: { $ref: "#/components/schemas/Name" }
                kind: { enum: [private, public, announcements], default: private }
                description: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Entered" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/join:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatJoin
      summary: Join a room by a link.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [link]
              properties:
                link: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Entered" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/accept:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAccept
      summary: Accept an invitation, or a request for direct messages.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [invitation]
              properties:
                invitation: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Entered" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/decline:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatDecline
      summary: Decline one. Its sender is not told.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [invitation]
              properties:
                invitation: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/direct:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatDirect
      summary: Open direct messages with an account.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [who]
              properties:
                who: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Entered" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/leave:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatLeave
      summary: Leave a room.
      requestBody: { $ref: "#/components/requestBodies/Room" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/send:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSend
      summary: Send a message. After a 429 or 503 it may be stored; retry with the same key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, text]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                text: { type: string, description: "Up to 60,000 bytes." }
                key: { type: string }
                failovers: { $ref: "#/components/schemas/Failovers" }
                reply_to: { $ref: "#/components/schemas/Named" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
                thread: { $ref: "#/components/schemas/Named" }
                via: { $ref: "#/components/schemas/Name" }
      responses:
        "200": { $ref: "#/components/responses/RoomMessage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/upload:
    post:
      operationId: chatUpload
      summary: Store one piece of a file.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, size, data]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                size: { type: integer, minimum: 0, maximum: 25000000, description: Of the whole file. }
                offset: { type: integer, minimum: 0, description: "Where the piece begins, so that the quota is checked for the file's rest. A preview goes first, with 0." }
                name: { type: string, description: "The file's, so that a bad one is refused at once." }
                data: { type: string, description: "Up to 64,000 bytes, in base64." }
      responses:
        "200":
          description: Three stores hold it. This is its receipt.
          content:
            application/json:
              schema: { type: object, additionalProperties: false, required: [piece], properties: { piece: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/send_file:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSendFile
      summary: Send the file that these receipts make. After a 429 or 503, retry with the same key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, name, pieces]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                name: { type: string }
                pieces: { type: array, maxItems: 400, items: { type: string } }
                preview: { type: string, description: The receipt of a JPEG. }
                text: { type: string, description: "Up to 40,000 bytes." }
                key: { type: string }
                failovers: { $ref: "#/components/schemas/Failovers" }
                reply_to: { $ref: "#/components/schemas/Named" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
                thread: { $ref: "#/components/schemas/Named" }
                via: { $ref: "#/components/schemas/Name" }
      responses:
        "200": { $ref: "#/components/responses/RoomMessage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/download:
    post:
      operationId: chatDownload
      summary: Fetch one piece of a message's file.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message, piece]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
                piece: { type: integer, minimum: 0 }
      responses:
        "200":
          description: Its bytes, in base64.
          content:
            application/json:
              schema: { type: object, additionalProperties: false, required: [data], properties: { data: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/preview:
    post:
      operationId: chatPreview
      summary: Fetch the preview of a message's file.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
      responses:
        "200":
          description: Its bytes, in base64.
          content:
            application/json:
              schema: { type: object, additionalProperties: false, required: [data], properties: { data: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/typing:
    post:
      operationId: chatTyping
      summary: Start the read that a private send would wait for.
      requestBody: { $ref: "#/components/requestBodies/Room" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/edit:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatEdit
      summary: Change the text of one's own message.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message, text]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
                text: { type: string }
      responses:
        "200": { $ref: "#/components/responses/RoomMessage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/react:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatReact
      summary: React to a message.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message, emoji]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
                emoji: { $ref: "#/components/schemas/Emoji" }
      responses:
        "200": { $ref: "#/components/responses/RoomMessage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/unreact:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatUnreact
      summary: Take a reaction back.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message, emoji]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
                emoji: { $ref: "#/components/schemas/Emoji" }
      responses:
        "200": { $ref: "#/components/responses/RoomMessage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/messages:
    post:
      operationId: chatMessages
      summary: Read a page of a room. With none of before, after, around and unread, the latest.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { type: string, description: "A room, or a link to the message that the page is to be around." }
                before: { $ref: "#/components/schemas/Count" }
                after: { $ref: "#/components/schemas/Count" }
                around: { $ref: "#/components/schemas/Named" }
                unread: { type: boolean, description: "Start after the read mark." }
                limit: { type: integer, minimum: 1, maximum: 500, default: 50 }
                partial: { type: boolean, description: "Accept what the node has." }
                channel: { $ref: "#/components/schemas/NamedChannel" }
                thread: { $ref: "#/components/schemas/Named" }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RoomPage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/mark_read:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatMarkRead
      summary: Move the read mark on, to a message or to the room's end.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Unread" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/search:
    post:
      operationId: chatSearch
      summary: Find messages, newest first. It needs words, from or mentions.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                text: { type: string }
                room: { $ref: "#/components/schemas/Named" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
                from: { $ref: "#/components/schemas/Named" }
                mentions: { type: boolean }
                before: { $ref: "#/components/schemas/Count" }
                limit: { type: integer, minimum: 1, maximum: 500, default: 50 }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Found" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/updates:
    post:
      operationId: chatUpdates
      summary: Read all that is new in the account's rooms. With no cursor, get one.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                after: { $ref: "#/components/schemas/Count" }
                resume: { $ref: "#/components/schemas/Resume" }
                wait: { type: boolean, description: "Wait up to 8 s for something new." }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RoomUpdates" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/members:
    post:
      operationId: chatMembers
      summary: List up to 1,000 of a room's members, and of those who are banned.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                after: { $ref: "#/components/schemas/AccountId" }
                text: { type: string, description: "Part of a name, or the start of an id." }
                waiting: { type: boolean, description: "Only those who await approval." }
                moderators: { type: boolean, description: "Only owners and moderators." }
                limit: { type: integer, minimum: 1, maximum: 1000, default: 1000 }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Members" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/describe:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatDescribe
      summary: Change a room's name or description, or whether it hears uninvited nodes.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                name: { $ref: "#/components/schemas/Name" }
                description: { type: string }
                open: { type: boolean }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/invite:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatInvite
      summary: Invite an account, on any node.
      requestBody: { $ref: "#/components/requestBodies/Person" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/link:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatLink
      summary: Make a link by which people can join.
      requestBody: { $ref: "#/components/requestBodies/Room" }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [link]
                properties:
                  link: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/close_links:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatCloseLinks
      summary: Close all links to a private room.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                undo: { type: boolean, description: "Also put out all whom they admitted. If none is open, that goes for those that were closed last." }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/set_role:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSetRole
      summary: Give a member another role.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, who, role]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                who: { $ref: "#/components/schemas/Named" }
                role: { $ref: "#/components/schemas/Role" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/remove:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatRemove
      summary: Remove somebody.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, who]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                who: { $ref: "#/components/schemas/Named" }
                ban: { type: boolean }
                purge: { type: boolean, description: "Delete their messages." }
                undo: { type: boolean, description: "Void all that they did as a moderator." }
      responses:
        "200": { $ref: "#/components/responses/Warned" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/unban:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatUnban
      summary: Lift a ban.
      requestBody: { $ref: "#/components/requestBodies/Person" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/delete:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatDelete
      summary: Delete a message.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/purge:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatPurge
      summary: Delete all of a person's messages.
      requestBody: { $ref: "#/components/requestBodies/Person" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/create_community:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatCreateCommunity
      summary: Make a public room with channels and rules. Their manual is communities.md.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: { $ref: "#/components/schemas/Name" }
                description: { type: string }
                channels: { type: array, maxItems: 99, items: { $ref: "#/components/schemas/ChannelName" } }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [room, founder_key]
                properties:
                  room: { $ref: "#/components/schemas/MessageId" }
                  founder_key: { type: string, description: "An account's export. No node keeps it." }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/add_channel:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAddChannel
      summary: Add a channel to a public room, unless it has one of that name.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, name]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                name: { $ref: "#/components/schemas/ChannelName" }
                announcements: { type: boolean }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [channel]
                properties:
                  channel: { $ref: "#/components/schemas/ChannelId" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/set_channel:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSetChannel
      summary: Rename a channel, close it, or keep it for announcements.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, channel]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
                name: { $ref: "#/components/schemas/ChannelName" }
                announcements: { type: boolean }
                closed: { type: boolean }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/set_rules:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSetRules
      summary: Change a public room's rules.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                entry: { $ref: "#/components/schemas/Entry" }
                recent: { $ref: "#/components/schemas/Duration" }
                slow_mode: { $ref: "#/components/schemas/Duration" }
                max_mentions: { type: integer, minimum: 0, maximum: 50 }
      responses:
        "200": { $ref: "#/components/responses/Warned" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/approve:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatApprove
      summary: Let newcomers write.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, who]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                who: { type: array, minItems: 1, maxItems: 500, items: { $ref: "#/components/schemas/Named" } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/time_out:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatTimeOut
      summary: Keep a member from writing for a while.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, who, duration]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                who: { $ref: "#/components/schemas/Named" }
                duration: { $ref: "#/components/schemas/Duration" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/ban:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatBan
      summary: Ban people, and delete all their messages.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, who]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                who: { type: array, minItems: 1, maxItems: 500, items: { $ref: "#/components/schemas/Named" } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/report:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatReport
      summary: Report a message to a community's moderators.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/reports:
    post:
      operationId: chatReports
      summary: List the reported messages, the latest first.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                before: { type: integer }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [reports]
                properties:
                  older: { type: integer, description: "Only if there are more. To pass as before." }
                  reports: { type: array, items: { type: object, additionalProperties: false, required: [message, by], properties: { message: { $ref: "#/components/schemas/RoomMessage" }, by: { type: array, items: { $ref: "#/components/schemas/AccountId" } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/dismiss:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatDismiss
      summary: End a message's reports.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, message]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                message: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/add_hook:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAddHook
      summary: Make an incoming webhook, which is one of the user's devices.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, name]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                name: { $ref: "#/components/schemas/Name" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [path]
                properties:
                  path: { type: string, description: "It is secret, and is shown once." }
        default: { $ref: "#/components/responses/Error" }

  /v1/hooks/{secret}:
    parameters: [{ name: secret, in: path, required: true, schema: { type: string } }]
    post:
      operationId: hook
      summary: Send a message through an incoming webhook, as Slack's take it.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                text: { type: string }
                username: { type: string, description: "The message's via, in place of the hook's name." }
                blocks: { type: array, description: "Their texts and addresses follow the text. One that has no form as text, such as a file, gets 400." }
                attachments: { type: array, description: "Likewise. A fallback is shown if there is no title, text, field or block." }
      responses:
        "200": { description: Three stores hold it., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/ignore:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatIgnore
      summary: Hide a person from this account.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [who]
              properties:
                who: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/unignore:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatUnignore
      summary: Show them again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [who]
              properties:
                who: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/notify:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatNotify
      summary: Set which of a room's messages notify the user.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [room, level]
              properties:
                room: { $ref: "#/components/schemas/Named" }
                level: { $ref: "#/components/schemas/Level" }
                channel: { $ref: "#/components/schemas/NamedChannel" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/add_webhook:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAddWebhook
      summary: Have the user's notifications posted to a URL, as notifications.md describes.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [url]
              properties:
                url: { type: string }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, secret]
                properties:
                  id: { $ref: "#/components/schemas/MessageId" }
                  secret: { type: string, description: "For Standard Webhooks." }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/push_key:
    post:
      operationId: chatPushKey
      summary: Get the node's public key for Web Push.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [key]
                properties:
                  key: { type: string, description: "A browser's applicationServerKey." }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/add_push:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAddPush
      summary: Have the user's notifications pushed to a browser.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [endpoint, p256dh, auth]
              properties:
                endpoint: { type: string }
                p256dh: { type: string, description: "In base64url." }
                auth: { type: string, description: "In base64url." }
                site: { type: string, description: "The page's address, as a contact for the push service." }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id]
                properties:
                  id: { $ref: "#/components/schemas/MessageId" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/subscriptions:
    post:
      operationId: chatSubscriptions
      summary: List the user's webhooks and push subscriptions.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [subscriptions]
                properties:
                  subscriptions: { type: array, items: { $ref: "#/components/schemas/NotificationSubscription" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/remove_subscription:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatRemoveSubscription
      summary: End a webhook or a push subscription.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id]
              properties:
                id: { $ref: "#/components/schemas/Named" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/devices:
    post:
      operationId: chatDevices
      summary: List the user's devices.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [devices]
                properties:
                  devices: { type: array, items: { $ref: "#/components/schemas/Device" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/add_device:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatAddDevice
      summary: Make a token for another device.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: { type: string }
                read_only: { type: boolean }
                rooms: { type: array, items: { $ref: "#/components/schemas/Named" } }
                expires_in: { type: string, description: "Such as 12h or 7d." }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [token]
                properties:
                  token: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/revoke_device:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatRevokeDevice
      summary: End a device's token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/export:
    post:
      operationId: chatExport
      summary: Show the account's secret key and rooms.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [account]
                properties:
                  account: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/import:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatImport
      summary: Take an exported account in place of one that is in no room, or merge a copy of your own.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account]
              properties:
                account: { type: string }
                keep: { type: boolean, description: "Leave it on the node that exported it too." }
      responses:
        "200": { $ref: "#/components/responses/Warned" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/sign_up_link:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSignUpLink
      summary: Make a code for signing up. Admin only.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                uses: { type: integer, minimum: 0, default: 1 }
                expires_in: { type: string, description: "Such as 12h or 7d." }
                join: { type: string, description: "A room's link." }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [code, link, expires_at]
                properties:
                  code: { type: string }
                  link: { type: string, description: "What follows the chat page's address." }
                  expires_at: { $ref: "#/components/schemas/Time" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/close_sign_ups:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatCloseSignUps
      summary: End all such codes. Admin only.
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/sign_up:
    parameters: [{ $ref: "#/components/parameters/try" }]
    post:
      operationId: chatSignUp
      summary: Make a user by such a code. The code of a reset gives her a new token, and needs no name.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [code]
              properties:
                code: { type: string }
                name: { $ref: "#/components/schemas/Name" }
                join: { type: string, description: "A room's link." }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [user, token]
                properties:
                  user: { type: string }
                  token: { type: string }
                  warning: { type: string, description: "Why the join has not succeeded. Or that the network has yet to store the token, for which a numbered try gets a 503 instead." }
                  room: { oneOf: [{ $ref: "#/components/schemas/MessageId" }, { type: "null" }], description: "With join. Null if that has failed, or is still under way." }
        default: { $ref: "#/components/responses/Error" }

  /v1/chat/recover:
    post:
      operationId: chatRecover
      summary: Export the accounts that a revoked user had. Admin only.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [user]
              properties:
                user: { type: string }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [accounts]
                properties:
                  accounts: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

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
                required: [series, days]
                properties:
                  series: { type: array, items: { $ref: "#/components/schemas/Series" } }
                  days:
                    type: object
                    description: The bytes of the last 62 days by date in UTC, each with ran_ms, how long the node ran.
                    additionalProperties: { $ref: "#/components/schemas/Counts" }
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

  /v1/address/test:
    post:
      operationId: testAddress
      summary: Have neighbours call this node back now. Admin only.
      responses:
        "204": { description: "Begun. In the status, address.tests goes up at the end." }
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
      summary: List up to 100,000 users, in the order of their names. Admin only.
      parameters:
        - { name: after, in: query, schema: { type: string }, description: "The last name of the list before." }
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
                  more: { type: boolean, description: "Further users follow. Left out if none do." }
                  disclosures:
                    type: array
                    description: Who was reset or had an account exported or imported, with the last time of each, the latest first. Left out with `after`.
                    items:
                      type: object
                      required: [name, revoked, reset_at, exported_at, imported_at]
                      properties:
                        name: { type: string }
                        revoked: { type: boolean }
                        reset_at: { type: [string, "null"], format: date-time }
                        exported_at: { type: [string, "null"], format: date-time }
                        imported_at: { type: [string, "null"], format: date-time }
                  users:
                    type: array
                    items:
                      $ref: "#/components/schemas/User"
                      required: [quota, used, over_quota]
                      properties:
                        quota: { $ref: "#/components/schemas/Amounts" }
                        used: { $ref: "#/components/schemas/Amounts" }
                        added_at: { $ref: "#/components/schemas/Time" }
                        account: { $ref: "#/components/schemas/RoomAccount" }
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

  /v1/users/{name}/reset:
    post:
      operationId: resetUser
      summary: End all of a user's tokens, and make a link by which she gets another. Admin only.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                unstored: { type: boolean, description: "On a node without siblings, answer before the network has it." }
      responses:
        "200":
          description: The code, for `sign_up`. It works once.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [code, expires_at]
                properties:
                  code: { type: string }
                  expires_at: { $ref: "#/components/schemas/Time" }
                  account: { $ref: "#/components/schemas/RoomAccount" }
        default: { $ref: "#/components/responses/Error" }

  /v1/siblings:
    get:
      operationId: siblings
      summary: List the nodes at which this token works. One that has siblings refuses while it is not ready, cannot write, or hears no neighbour.
      responses:
        "200":
          description: With this node. The list is empty if it has no siblings, and for the admin token, which has the node read what siblings have changed.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [node, siblings]
                properties:
                  node: { $ref: "#/components/schemas/NodeId" }
                  siblings: { $ref: "#/components/schemas/Siblings" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: joinSiblings
      summary: The node's part of `ledgerpost sibling add`. Admin only, and only with the node's files.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [secret, url, proof]
              properties:
                proof: { type: string, description: "The command makes it with the node's key." }
                secret: { type: string }
                url: { type: string, description: Where users reach this node. }
      responses:
        "204": { description: It serves their users. }
        default: { $ref: "#/components/responses/Error" }

  /v1/siblings/{id}:
    delete:
      operationId: removeSibling
      summary: Remove a sibling, which changes the secret. Admin only.
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/NodeId" } }
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Error" }

  /v1/siblings-secret:
    post:
      operationId: siblingsSecret
      summary: The node's part of `ledgerpost sibling secret`. Admin only, and only with the node's files.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [proof]
              properties:
                proof: { type: string, description: "The command makes it with the node's key." }
                url: { type: [string, "null"], description: "Where users reach this node, the first time and when that changes." }
      responses:
        "200":
          description: The node is listed, and `users.key` has the secret with this id.
          content:
            application/json:
              schema: { type: object, additionalProperties: false, required: [id], properties: { id: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/users-confirmation:
    post:
      operationId: confirmUsers
      summary: Say that the users are right, which clears `users_restored` in the status. Admin only.
      requestBody:
        content:
          application/json:
            schema: { type: object, additionalProperties: false, properties: { alone: { type: boolean, description: No sibling is left. } } }
      responses:
        "204": { description: Cleared. }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics. Takes the admin token or the metrics token.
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
    try:
      name: Ledgerpost-Try
      in: header
      description: >-
        `ID/N`, with the same 16 random hex digits for each try of a call, and `N` from 1 up.
        A try that a later one has overtaken gets `400`.
      schema: { type: string, pattern: "^[0-9a-fA-F]{1,16}/[0-9]+$" }

  requestBodies:
    Room:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [room]
            properties:
              room: { $ref: "#/components/schemas/Named" }
    Person:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [room, who]
            properties:
              room: { $ref: "#/components/schemas/Named" }
              who: { $ref: "#/components/schemas/Named" }

  responses:
    Warned:
      description: It is done.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              warning: { type: string, description: "What its caller may not expect. Show it." }
    Done:
      description: It is done.
      content:
        application/json:
          schema: { type: object, maxProperties: 0 }
    Entered:
      description: The account is in the room.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [room]
            properties:
              room: { $ref: "#/components/schemas/MessageId" }
    RoomMessage:
      description: Three stores hold it. This is the message as it now is.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/RoomMessage" }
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
    Failovers: { type: integer, minimum: 0, maximum: 16, description: How often this keyed message has moved on to a sibling. }
    Resume: { type: [integer, "null"], description: "Takes the cursor's place on a sibling. Keep the latest that is not null." }
    Siblings:
      type: array
      items:
        type: object
        additionalProperties: false
        required: [node, url]
        properties:
          node: { $ref: "#/components/schemas/NodeId" }
          url: { type: string }
    MessageId: { type: string, pattern: "^[0-9a-f]{32}$" }
    Cursor: { type: string, pattern: "^[A-Za-z0-9_.~-]+$", description: Opaque. Any node accepts it. }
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
        unstored: { type: boolean, writeOnly: true, description: "A node without siblings then does not wait for the network, so a restore may lose the user." }

    Quota:
      description: The most bytes in 30 days. What is null or left out is the node's default.
      type: object
      additionalProperties: false
      properties:
        publish: { type: [integer, "null"], minimum: 0 }
        read: { type: [integer, "null"], minimum: 0 }

    RoomAccount:
      type: object
      description: A user as people see her in rooms. Left out until she has an account.
      required: [id, name]
      properties:
        id: { type: string }
        name: { type: [string, "null"], description: Null while the node cannot tell. }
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
        address:
          type: object
          properties:
            given_out: { type: array, items: { type: string }, description: "The node's addresses, the main one first." }
            seen: { type: [string, "null"], description: The IP address that neighbours see its packets come from. }
            reachable: { type: [boolean, "null"], description: "Whether their calls back arrive. Null until a test can tell, and for a node that only dials." }
            trouble: { type: [string, "null"], description: "If they do not, where, and the remedy." }
            tests: { $ref: "#/components/schemas/Count" }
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
        siblings: { $ref: "#/components/schemas/Siblings" }
        bill:
          type: object
          description: This month's bytes, as given_to_nodes, given_to_users, taken_from_nodes and taken_from_users.
          required: [month, so_far, projected]
          properties:
            month: { type: string }
            so_far: { $ref: "#/components/schemas/Counts" }
            projected: { oneOf: [{ $ref: "#/components/schemas/Counts" }, { type: "null" }] }
        revocations_owed: { type: boolean, description: "The network has yet to store the revocation of some token." }
        users_restored: { type: boolean, description: "Users are kept out until the operator confirms them, since a revocation may be missing." }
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

    AccountId: { type: string, pattern: "^[0-9a-f]{64}$" }
    Named: { type: string, description: "An id, its first eight or more digits, or a link to a message." }
    Name: { type: string, minLength: 1, maxLength: 64 }
    Emoji: { type: string, description: "One emoji, or a name such as heart." }
    Role: { enum: [owner, moderator, member] }
    Level: { enum: [all, mentions, none] }
    RoomKind: { enum: [private, public, announcements, direct] }
    ChannelId: { type: string, pattern: "^[0-9a-f]{8}$", description: "All zeros for the general one." }
    NamedChannel: { type: string, description: "A channel's id or its name." }
    ChannelName: { type: string, minLength: 1, maxLength: 32, description: "Lower-case letters and digits, with - or _." }
    Entry: { enum: [open, approval, closed] }
    Duration: { type: string, description: "Such as 30s or 1h." }

    Me:
      type: object
      additionalProperties: false
      required: [account, name, rooms, invitations, ignored, device, is_admin, catching_up, cursor]
      properties:
        account: { $ref: "#/components/schemas/AccountId" }
        name: { type: string }
        rooms: { type: array, items: { $ref: "#/components/schemas/Room" } }
        invitations: { type: array, items: { $ref: "#/components/schemas/Invitation" } }
        ignored: { type: array, items: { $ref: "#/components/schemas/AccountId" } }
        device: { oneOf: [{ $ref: "#/components/schemas/Device" }, { type: "null" }] }
        is_admin: { type: boolean }
        catching_up: { type: boolean, description: "Rooms may be missing for now." }
        moved:
          type: array
          items: { $ref: "#/components/schemas/AccountId" }
          description: While the account is in no room, any earlier ones that an import elsewhere has ended here.
        resume: { $ref: "#/components/schemas/Resume" }
        cursor: { $ref: "#/components/schemas/Count" }

    Room:
      type: object
      additionalProperties: false
      required: [id, kind, name, description, open, peer, peer_absent, role, banned, left, held_up, notify, read, unread, mentions, community]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        kind: { $ref: "#/components/schemas/RoomKind" }
        name: { type: string }
        description: { type: string }
        open: { type: boolean }
        peer: { oneOf: [{ $ref: "#/components/schemas/AccountId" }, { type: "null" }] }
        peer_absent: { type: boolean, description: "The other person of a direct room has not accepted, or has left, and so gets no message." }
        role: { oneOf: [{ $ref: "#/components/schemas/Role" }, { type: "null" }], description: "Null for one who was removed, or has left." }
        banned: { type: boolean }
        left: { type: boolean, description: "You have left it through another node, or by a call that has not succeeded yet. `leave` takes it off the list." }
        held_up: { type: [string, "null"] }
        notify: { $ref: "#/components/schemas/Level" }
        read: { type: integer, description: "The position up to which the room has been read." }
        unread: { type: integer, minimum: 0, maximum: 999 }
        mentions: { type: integer, minimum: 0, maximum: 999 }
        community: { oneOf: [{ $ref: "#/components/schemas/Community" }, { type: "null" }] }

    Community:
      type: object
      additionalProperties: false
      required: [founder, rules_version, entry, slow_mode, max_mentions, waiting, timed_out_until, reports, channels]
      properties:
        founder: { $ref: "#/components/schemas/AccountId" }
        rules_version: { type: string, description: "When it changes, other messages may be folded." }
        entry: { $ref: "#/components/schemas/Entry" }
        slow_mode: { type: integer, description: "Seconds, or 0." }
        max_mentions: { type: integer, description: "0 for no limit." }
        waiting: { type: boolean, description: "You await approval." }
        timed_out_until: { oneOf: [{ $ref: "#/components/schemas/Time" }, { type: "null" }] }
        reports: { type: integer, description: "For a moderator, the reported messages." }
        channels: { type: array, items: { $ref: "#/components/schemas/Channel" } }

    Channel:
      type: object
      additionalProperties: false
      required: [id, name, announcements, closed, notify, read, unread, mentions]
      properties:
        id: { $ref: "#/components/schemas/ChannelId" }
        name: { $ref: "#/components/schemas/ChannelName" }
        announcements: { type: boolean }
        closed: { type: boolean }
        notify: { $ref: "#/components/schemas/Level" }
        read: { type: integer }
        unread: { type: integer, minimum: 0, maximum: 999 }
        mentions: { type: integer, minimum: 0, maximum: 999 }

    ChannelUnread:
      type: object
      additionalProperties: false
      required: [id, read, unread, mentions]
      properties:
        id: { $ref: "#/components/schemas/ChannelId" }
        read: { type: integer }
        unread: { type: integer, minimum: 0, maximum: 999 }
        mentions: { type: integer, minimum: 0, maximum: 999 }

    Unread:
      type: object
      additionalProperties: false
      required: [read, unread, mentions]
      properties:
        read: { type: integer, description: "The position up to which the room has been read." }
        unread: { type: integer, minimum: 0, maximum: 999 }
        mentions: { type: integer, minimum: 0, maximum: 999 }

    RoomUnread:
      type: object
      additionalProperties: false
      required: [room, read, unread, mentions]
      properties:
        room: { $ref: "#/components/schemas/MessageId" }
        read: { type: integer, description: "The position up to which the room has been read." }
        unread: { type: integer, minimum: 0, maximum: 999 }
        mentions: { type: integer, minimum: 0, maximum: 999 }
        channels: { type: array, items: { $ref: "#/components/schemas/ChannelUnread" }, description: "Only of a community." }

    Invitation:
      type: object
      additionalProperties: false
      required: [id, from, from_name, kind, room, room_name]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        from: { $ref: "#/components/schemas/AccountId" }
        from_name: { type: string }
        kind: { $ref: "#/components/schemas/RoomKind" }
        room: { $ref: "#/components/schemas/MessageId" }
        room_name: { type: string }

    NotificationSubscription:
      type: object
      additionalProperties: false
      required: [id, kind, url, device, problem]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        kind: { enum: [push, webhook] }
        url: { type: string }
        device: { type: [string, "null"] }
        problem: { type: [string, "null"], description: "Why its last try failed." }

    Device:
      type: object
      additionalProperties: false
      required: [name, read_only, rooms, expires_at]
      properties:
        name: { type: string }
        read_only: { type: boolean }
        rooms: { oneOf: [{ type: array, items: { $ref: "#/components/schemas/MessageId" } }, { type: "null" }] }
        expires_at: { oneOf: [{ $ref: "#/components/schemas/Time" }, { type: "null" }] }

    RoomMessage:
      type: object
      additionalProperties: false
      required: [id, room, account, name, origin, sent_at, position, late, text, file, edited, mentions_me, reply_to, reactions, channel, thread, replies, via, folded]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        room: { $ref: "#/components/schemas/MessageId" }
        account: { $ref: "#/components/schemas/AccountId" }
        name: { type: string }
        origin: { $ref: "#/components/schemas/NodeId" }
        sent_at: { $ref: "#/components/schemas/Time" }
        position: { type: integer, description: "Its place among this node's messages." }
        late: { type: boolean }
        text: { type: [string, "null"], description: "Null for a kind of message that this node does not know." }
        file:
          type: [object, "null"]
          additionalProperties: false
          required: [name, size, pieces, preview]
          properties: { name: { type: string }, size: { type: integer }, pieces: { type: integer }, preview: { type: boolean } }
        edited: { type: boolean }
        mentions_me: { type: boolean }
        reply_to: { oneOf: [{ $ref: "#/components/schemas/Quote" }, { type: "null" }] }
        reactions: { type: array, items: { $ref: "#/components/schemas/Reaction" } }
        channel: { $ref: "#/components/schemas/ChannelId" }
        thread: { oneOf: [{ $ref: "#/components/schemas/Quote" }, { type: "null" }] }
        replies: { type: integer, minimum: 0, maximum: 999, description: "In its own thread." }
        via: { type: [string, "null"], description: "Show it beside the name, and never in its place." }
        folded: { enum: [unapproved, timeout, slow_mode, mentions, announcements, closed, no_channel, null], description: "The rule that it breaks." }
        replaces: { $ref: "#/components/schemas/MessageId", description: "Only in updates. It is no news, and had this id." }

    Quote:
      type: object
      additionalProperties: false
      required: [id, name, text]
      properties:
        id: { $ref: "#/components/schemas/MessageId" }
        name: { type: [string, "null"], description: "Null if that message is not shown." }
        text: { type: [string, "null"] }

    Reaction:
      type: object
      additionalProperties: false
      required: [emoji, count, mine, names]
      properties:
        emoji: { type: string }
        count: { $ref: "#/components/schemas/Count" }
        mine: { type: boolean }
        names: { type: array, maxItems: 5, items: { type: string } }

    Reacted:
      type: object
      additionalProperties: false
      required: [room, message, account, name, emoji, "on", reactions]
      properties:
        room: { $ref: "#/components/schemas/MessageId" }
        message: { $ref: "#/components/schemas/Quote" }
        account: { $ref: "#/components/schemas/AccountId" }
        name: { type: string }
        emoji: { type: string }
        "on": { type: boolean }
        reactions: { type: array, items: { $ref: "#/components/schemas/Reaction" } }

    Deleted:
      type: object
      additionalProperties: false
      required: [room, id]
      properties:
        room: { $ref: "#/components/schemas/MessageId" }
        id: { $ref: "#/components/schemas/MessageId" }
        channel: { $ref: "#/components/schemas/ChannelId", description: "Unless it is the general one." }

    RoomPage:
      type: object
      additionalProperties: false
      required: [messages, older, newer]
      properties:
        messages: { type: array, items: { $ref: "#/components/schemas/RoomMessage" } }
        older: { type: [integer, "null"], description: "To pass as before." }
        newer: { type: [integer, "null"], description: "To pass as after." }

    Found:
      type: object
      additionalProperties: false
      required: [messages, older, complete]
      properties:
        messages: { type: array, items: { $ref: "#/components/schemas/RoomMessage" } }
        older: { type: [integer, "null"], description: "To pass as before." }
        complete: { type: boolean }

    RoomUpdates:
      type: object
      additionalProperties: false
      required: [messages, edited, reactions, deleted, unread, rooms, me, rebuilt, cursor, more]
      properties:
        resume: { $ref: "#/components/schemas/Resume" }
        messages: { type: array, items: { $ref: "#/components/schemas/RoomMessage" } }
        edited: { type: array, items: { $ref: "#/components/schemas/RoomMessage" } }
        reactions: { type: array, items: { $ref: "#/components/schemas/Reacted" } }
        deleted: { type: array, items: { $ref: "#/components/schemas/Deleted" } }
        unread: { type: array, items: { $ref: "#/components/schemas/RoomUnread" } }
        rooms: { type: array, items: { $ref: "#/components/schemas/MessageId" } }
        me: { type: boolean }
        rebuilt: { type: boolean }
        cursor: { $ref: "#/components/schemas/Count" }
        more: { type: boolean }

    Members:
      type: object
      additionalProperties: false
      required: [members, links, next]
      properties:
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }
        links: { $ref: "#/components/schemas/Count" }
        next: { oneOf: [{ $ref: "#/components/schemas/AccountId" }, { type: "null" }] }

    Member:
      type: object
      additionalProperties: false
      required: [account, name, mention, role, waiting, timed_out_until]
      properties:
        account: { $ref: "#/components/schemas/AccountId" }
        name: { type: [string, "null"] }
        mention: { type: [string, "null"] }
        role: { oneOf: [{ $ref: "#/components/schemas/Role" }, { type: "null" }], description: "Null for one who is banned." }
        waiting: { type: boolean, description: "For approval." }
        timed_out_until: { oneOf: [{ $ref: "#/components/schemas/Time" }, { type: "null" }] }
