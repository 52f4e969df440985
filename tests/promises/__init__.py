"""A black-box check of Mosaic's promises, written from its documents alone. See README.md."""
