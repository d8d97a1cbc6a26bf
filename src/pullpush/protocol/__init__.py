"""What processes exchange and store: messages, commit records, the tensor layout and the TLS transport."""
