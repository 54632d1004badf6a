"""An independent check of the promises in PROMISES.md. See README.md."""
