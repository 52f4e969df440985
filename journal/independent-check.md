# The independent check of 0.7.0
