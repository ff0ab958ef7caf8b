# docs/operating.md shows how to join a network and run a node with this image.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --profile dist --locked -p ledgerpost && strip target/dist/ledgerpost

FROM debian:bookworm-slim
RUN useradd --system --uid 770 --user-group --home-dir /var/lib/ledgerpost ledgerpost \
    && install -d -o ledgerpost -g ledgerpost -m 700 /var/lib/ledgerpost
COPY --from=build /src/target/dist/ledgerpost /usr/local/bin/
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER ledgerpost
WORKDIR /var/lib/ledgerpost
VOLUME /var/lib/ledgerpost
EXPOSE 7701/udp 7700/tcp
ENTRYPOINT ["ledgerpost"]
CMD ["node", "--config", "node.toml"]
