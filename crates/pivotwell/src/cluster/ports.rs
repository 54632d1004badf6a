//! Ports that stay a cluster's own for as long as it runs, even while their node is down.
//!
//! Each is held by a socket that is bound with `SO_REUSEADDR` and never listens. Linux lets the node
//! bind and listen beside it, refuses connections when the node is gone, and gives the port to
//! nobody who asks for any free one.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

#[derive(Default)]
pub struct Ports(Vec<TcpSocket>);

impl Ports {
    /// Fails if something listens on `port`. 0 is any free port.
    pub fn reserve(&mut self, port: u16) -> io::Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        // Without the option, a free port is one that no other cluster has reserved. With it, a
        // named port can be had while connections of an earlier run linger.
        socket.set_reuseaddr(port != 0)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        socket.set_reuseaddr(true)?;
        let address = socket.local_addr()?;
        self.0.push(socket);
        Ok(address)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_reserved_port_is_its_nodes_again_and_again_and_nobody_elses() {
        let mut ports = Ports::default();
        let reserved: HashSet<_> = (0..200).map(|_| ports.reserve(0).unwrap()).collect();
        assert_eq!(reserved.len(), 200);
        for _ in 0..2000 {
            let stranger = TcpListener::bind("127.0.0.1:0").unwrap();
            assert!(!reserved.contains(&stranger.local_addr().unwrap()));
        }
        let address = *reserved.iter().next().unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(address).is_err());
            let _node = TcpListener::bind(address).unwrap();
            TcpStream::connect(address).unwrap();
            assert!(ports.reserve(address.port()).is_err());
        }
    }
}
