"""The leader's side of replay audits. Start with keeper.py; journal/audit-leader.md has the reasons."""
