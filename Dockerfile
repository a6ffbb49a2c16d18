# The service and the agent are one static binary, so the image holds nothing else. Build it after `make`:
#   docker build -t replayaudit .
# `serve --cordon` works in it. A hook that is a script needs a shell: copy /replayaudit from this image into one that has it.
FROM scratch
COPY bin/replayaudit /replayaudit
USER 65532:65532
EXPOSE 7300 7301
ENTRYPOINT ["/replayaudit"]
CMD ["--help"]
