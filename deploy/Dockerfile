# One node. In the unpacked release: docker build -f deploy/Dockerfile -t winnow .
FROM eclipse-temurin:25-jre

RUN useradd --uid 7400 --user-group winnow && install -d -o winnow -g winnow -m 700 /var/lib/winnow
COPY lib /opt/winnow/lib
COPY winnow THIRD-PARTY.md /opt/winnow/

USER 7400:7400
VOLUME /var/lib/winnow
ENTRYPOINT ["/opt/winnow/winnow"]
CMD ["node", "--config", "/etc/winnow/node.conf", "--dir", "/var/lib/winnow/node"]
