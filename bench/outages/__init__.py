"""Failures that volunteers have, on 120 or more real peers under load. Every answer is checked."""
